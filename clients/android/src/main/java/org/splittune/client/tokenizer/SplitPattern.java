package org.splittune.client.tokenizer;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A regular expression of the `tokenizers` package, which uses Oniguruma. It may use only the syntax that has
 * the same meaning there, in a JVM and in Android's ICU.
 */
final class SplitPattern {

  // A JVM's \s is ASCII only.
  private static final String SPACES =
    "\\t-\\r\\x20\\x85\\xA0\\u1680\\u2000-\\u200A\\u2028\\u2029\\u202F\\u205F\\u3000";
  private static final Pattern CLASS_ITEM = Pattern.compile("\\\\(?:[srnt]|p\\{[LN]\\})|[^\\\\\\[&]");
  private static final Pattern OTHER_ITEM = Pattern.compile(
    "\\\\(?:[sSrnt]|p\\{[LN]\\})|\\(\\?(?:i?:|[!=])|\\((?!\\?)"
      + "|\\{\\d+(?:,\\d+)?\\}(?![+?])|\\[\\^?|[^\\\\({.^$]"
  );

  private final Pattern pattern;

  SplitPattern(String regex) {
    StringBuilder translation = new StringBuilder();
    boolean isInClass = false;
    for (int index = 0; index < regex.length(); ) {
      Matcher matcher = (isInClass ? CLASS_ITEM : OTHER_ITEM).matcher(regex).region(index, regex.length());
      Components.requireSupport(
        matcher.lookingAt(),
        "the syntax at index " + index + " of the pattern " + regex
      );
      String item = matcher.group();
      index = matcher.end();
      if (item.equals("\\s")) {
        translation.append(isInClass ? SPACES : "[" + SPACES + "]");
      } else {
        translation.append(item.equals("\\S") ? "[^" + SPACES + "]" : item);
      }
      isInClass = item.startsWith("[") || (isInClass && !item.equals("]"));
    }
    pattern = Pattern.compile(translation.toString(), Pattern.UNICODE_CASE);
  }

  /** Returns the matches and the texts between them, in order. */
  List<String> splitText(String text) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (
      Matcher matcher = pattern.matcher(UnicodeVersions.replaceNewCharacters(text));
      matcher.find();
      start = matcher.end()
    ) {
      parts.add(text.substring(start, matcher.start()));
      parts.add(text.substring(matcher.start(), matcher.end()));
    }
    parts.add(text.substring(start));
    parts.removeIf(String::isEmpty);
    return parts;
  }
}
