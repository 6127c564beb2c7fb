package org.splittune.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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
  private static final double LIST_WEIGHT = 0.25;

  private final String text; // Without surrounding whitespace.
  private final boolean endsWithSpace;
  private final String prefix; // The typed characters of the word.
  private final int count;
  private final Map<String, Double> listedWords;
  private TreeSearch search;

  WordSuggester(List<Note> notes, String typedText, int count) {
    text = Note.normalizeText("text", typedText);
    endsWithSpace = Note.endsWithSpace(typedText);
    this.count = count;
    List<String> words = splitWords(text);
    prefix = endsWithSpace || words.isEmpty() ? "" : words.remove(words.size() - 1);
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
    List<String> successors = new ArrayList<>();
    int matchCount = 0;
    for (int index = notes.size() - 1, size = 0; index >= 0 && size < MAX_LISTED_CHARACTER_COUNT; index--) {
      size += notes.get(index).text.length();
      String previous = "";
      for (String word : splitWords(notes.get(index).text)) {
        if (word.startsWith(prefix)) {
          matchCount++;
          scores.merge(word, 1.0, Double::sum);
          if (previous.equals(previousWord)) {
            successors.add(word);
          }
        }
        previous = word;
      }
    }
    double total = PRIOR_COUNT + successors.size();
    double weight = PRIOR_COUNT / Math.max(1, matchCount);
    scores.replaceAll((word, wordCount) -> weight * wordCount / total);
    successors.forEach(word -> scores.merge(word, 1 / total, Double::sum));
    scores.remove(prefix);
    return selectBestWords(scores);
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
