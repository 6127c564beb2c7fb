package org.splittune.client;

import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** A stored note. */
final class Note {

  static final int MAX_SIZE_BYTES = 131072;

  final String id;
  final String text;
  long serialNumber; // Rises in the store's order. It is not stored.
  volatile boolean isRemoved;

  Note(String id, String text) {
    this.id = id;
    this.text = text;
  }

  Note(Message record) throws SplittuneException {
    this(record.getString("id"), record.getString("text"));
  }

  Message toRecord() {
    return Message.of("id", id, "text", text);
  }

  /**
   * Returns value without surrounding whitespace. Throws IllegalArgumentException, with name, if it is
   * invalid.
   */
  static String normalizeText(String name, String value) {
    Objects.requireNonNull(value, name + " must not be null");
    int start = 0;
    int end = value.length();
    while (start < end && isWhitespace(value.charAt(start))) {
      start++;
    }
    while (start < end && isWhitespace(value.charAt(end - 1))) {
      end--;
    }
    if (value.length() > MAX_SIZE_BYTES || Bytes.encodeText(value).length > MAX_SIZE_BYTES) {
      throw new IllegalArgumentException(name + " has more than " + MAX_SIZE_BYTES + " bytes of UTF-8");
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(value)) {
      throw new IllegalArgumentException(name + " has an unpaired surrogate");
    }
    return value.substring(start, end);
  }

  static boolean isWhitespace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character) || character == 0x85;
  }

  static boolean endsWithSpace(String text) {
    return !text.isEmpty() && isWhitespace(text.charAt(text.length() - 1));
  }
}
