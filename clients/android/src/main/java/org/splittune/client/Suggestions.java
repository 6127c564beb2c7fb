package org.splittune.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Continues a prefix from the device's own notes, without a model or a network. */
final class Suggestions {

  private static final int MAX_CONTEXT_WORD_COUNT = 4;

  private Suggestions() {}

  /**
   * Returns the rest of the notes that start with prefix, ignoring case: the most frequent first, then the
   * newest. If there is none, it matches the prefix's last words at the start of any word of a note, with
   * ever fewer words.
   */
  static List<String> findContinuations(List<Note> notes, String prefix, int maxCount) {
    String context = Note.normalizeText("prefix", prefix);
    context += !context.isEmpty() && Note.endsWithSpace(prefix) ? " " : "";
    Map<String, Integer> counts = countContinuations(notes, context, false);
    Deque<String> shorterContexts = new ArrayDeque<>();
    for (
      int index = context.length() - 1;
      index >= 0 && shorterContexts.size() < MAX_CONTEXT_WORD_COUNT;
      index--
    ) {
      if (startsWord(context, index)) {
        shorterContexts.push(context.substring(index));
      }
    }
    while (counts.isEmpty() && !shorterContexts.isEmpty()) {
      counts = countContinuations(notes, shorterContexts.pop(), true);
    }
    return counts
      .entrySet()
      .stream()
      .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
      .limit(maxCount)
      .map(Map.Entry::getKey)
      .collect(Collectors.toList());
  }

  /** The result has the newest continuation first. */
  private static Map<String, Integer> countContinuations(
    List<Note> notes,
    String context,
    boolean matchesAnyWord
  ) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (int noteIndex = notes.size() - 1; noteIndex >= 0; noteIndex--) {
      String text = notes.get(noteIndex).text;
      for (
        int start = 0;
        start < text.length() - context.length() && (matchesAnyWord || start == 0);
        start++
      ) {
        if (startsWord(text, start) && text.regionMatches(true, start, context, 0, context.length())) {
          counts.merge(text.substring(start + context.length()), 1, Integer::sum);
          break;
        }
      }
    }
    return counts;
  }

  private static boolean startsWord(String text, int index) {
    return (
      (index == 0 || Note.isWhitespace(text.charAt(index - 1))) && !Note.isWhitespace(text.charAt(index))
    );
  }
}
