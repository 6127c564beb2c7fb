package org.splittune.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.splittune.client.tokenizer.Tokenizer;

/** Suggests words for one text, by the rules of the Python client (docs/protocol.md). */
final class WordSuggester {

  static final int MAX_WORD_COUNT = 10;
  private static final Pattern WORD = Pattern.compile("[^ \\t\\n\\r\\f\\x0B]+");
  private static final int MAX_LISTED_CHARACTER_COUNT = 500_000; // Of the newest notes.
  private static final int MAX_WORD_TOKEN_COUNT = 16;
  private static final double PRIOR_COUNT = 2;
  private static final double LIST_WEIGHT = 1.0 / 3;
  private static final int SAME_CASE_WEIGHT = 4; // Of an occurrence. One with another case has 1.
  private static final int MIN_RECASED_LENGTH = 2;

  private final String text; // Without surrounding whitespace.
  private final boolean endsWithSpace;
  private final String prefix; // The typed characters of the word.
  private final String upperPrefix;
  private final int count;
  private final Map<String, Double> listedWords;
  private TreeSearch search;

  WordSuggester(List<Note> notes, String typedText, int count) {
    text = Note.normalizeText("text", typedText);
    endsWithSpace = Note.endsWithSpace(typedText);
    this.count = count;
    List<String> words = splitWords(text);
    prefix = endsWithSpace || words.isEmpty() ? "" : words.remove(words.size() - 1);
    upperPrefix = prefix.toUpperCase(Locale.ROOT);
    listedWords = rankListedWords(notes, words.isEmpty() ? "" : words.get(words.size() - 1));
  }

  WordSuggestions suggestFromNotes(String reason) {
    return new WordSuggestions(listedWords, null, reason);
  }

  /** Returns null until the search has ended. */
  WordSuggestions requestLevel(TreeSearch currentSearch, PoolClient client) throws IOException {
    if (search != currentSearch) {
      search = currentSearch;
      search.startSearch("words", encodeTexts(search.state), endsWithSpace, count, null);
    }
    Message reply = search.requestLevel(client);
    if (reply == null) {
      return null;
    }
    double weight = listedWords.isEmpty() ? 0 : LIST_WEIGHT;
    Map<String, Double> scores = new LinkedHashMap<>();
    for (Message candidate : reply.getMessages("candidates")) {
      scores.put(prefix + candidate.getString("text"), (1 - weight) * candidate.getDouble("probability"));
    }
    listedWords.forEach((word, probability) -> scores.merge(word, weight * probability, Double::sum));
    return new WordSuggestions(selectBestWords(scores), reply.getLong("version"), "");
  }

  /** Returns the prompt, or the end of a long one, and then the text with each listed word. */
  private List<List<Integer>> encodeTexts(JobState state) {
    Tokenizer tokenizer = state.bundle.tokenizer;
    int positionCount = state.manifest.maxStepTokens;
    int maxLength = Math.max(positionCount - MAX_WORD_TOKEN_COUNT, positionCount / 2);
    List<Integer> promptIds = tokenizer.encodeText(text);
    List<List<Integer>> tokenLists = new ArrayList<>();
    tokenLists.add(promptIds.subList(Math.max(0, promptIds.size() - maxLength), promptIds.size()));
    if (promptIds.size() <= maxLength) {
      String start = endsWithSpace && !text.isEmpty() ? text + " " : text;
      for (String word : listedWords.keySet()) {
        tokenLists.add(tokenizer.encodeText(start + word.substring(prefix.length())));
      }
    }
    return tokenLists;
  }

  private Map<String, Double> rankListedWords(List<Note> notes, String previousWord) {
    Map<String, Double> scores = new TreeMap<>();
    Map<String, Integer> successorCounts = new HashMap<>();
    String previousKey = previousWord.toUpperCase(Locale.ROOT);
    for (int index = notes.size() - 1, size = 0; index >= 0 && size < MAX_LISTED_CHARACTER_COUNT; index--) {
      size += notes.get(index).text.length();
      String previous = "";
      for (String listedWord : splitWords(notes.get(index).text)) {
        boolean hasSameCase = listedWord.startsWith(prefix);
        String word = hasSameCase ? listedWord : convertCase(listedWord);
        if (word != null) {
          int weight = hasSameCase ? SAME_CASE_WEIGHT : 1;
          scores.merge(word, (double) weight, Double::sum);
          if (previous.toUpperCase(Locale.ROOT).equals(previousKey)) {
            successorCounts.merge(word, weight, Integer::sum);
          }
        }
        previous = listedWord;
      }
    }
    double priorCount = SAME_CASE_WEIGHT * PRIOR_COUNT;
    double scale = priorCount / Math.max(1, scores.values().stream().mapToDouble(Double::doubleValue).sum());
    double total = priorCount + successorCounts.values().stream().mapToInt(Integer::intValue).sum();
    scores.replaceAll((word, wordCount) -> (scale * wordCount + successorCounts.getOrDefault(word, 0)) / total);
    scores.remove(prefix);
    return selectBestWords(scores);
  }

  /** Returns word as it would continue the prefix, or null if its start differs by more than the case. */
  private String convertCase(String word) {
    int length = prefix.length();
    if (prefix.codePointCount(0, length) < MIN_RECASED_LENGTH || word.length() < length) {
      return null;
    }
    if (!word.substring(0, length).toUpperCase(Locale.ROOT).equals(upperPrefix)) {
      return null;
    }
    String rest = word.substring(length);
    return prefix + (prefix.equals(upperPrefix) ? rest.toUpperCase(Locale.ROOT) : rest.toLowerCase(Locale.ROOT));
  }

  private Map<String, Double> selectBestWords(Map<String, Double> scores) {
    Map<String, Double> words = new LinkedHashMap<>();
    scores
      .entrySet()
      .stream()
      .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
      .limit(count)
      .forEachOrdered(entry -> words.put(entry.getKey(), entry.getValue()));
    return words;
  }

  private static List<String> splitWords(String text) {
    List<String> words = new ArrayList<>();
    for (Matcher matcher = WORD.matcher(text); matcher.find(); ) {
      words.add(matcher.group());
    }
    return words;
  }
}
