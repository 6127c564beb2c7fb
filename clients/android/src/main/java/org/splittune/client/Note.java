package org.splittune.client;

import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** A stored note. */
final class Note {

  static final int MAX_SIZE_BYTES = 131072;

  final String id;
  final String text;
  final int occurrence; // Distinguishes equal texts without an explicit id, from 1. It is 0 with one.
  final int removalCount; // That of the store when the note was added.
  long serialNumber; // Rises in the store's order. It is not stored.
  volatile boolean isRemoved;

  Note(String id, String text, int occurrence, int removalCount) {
    this.id = id;
    this.text = text;
    this.occurrence = occurrence;
    this.removalCount = removalCount;
  }

  Note(Message record) throws SplittuneException {
    this(
      record.getString("id"),
      record.getString("text"),
      (int) record.getLong("occurrence"),
      (int) record.getLong("removals")
    );
  }

  Message toRecord() {
    return Message.of("id", id, "text", text, "occurrence", occurrence, "removals", removalCount);
  }

  boolean hasExplicitId() {
    return occurrence == 0;
  }

  long deriveSegmentKey(int segmentIndex) {
    return Hashes.deriveSegmentKey(
      Hashes.deriveTextKey(text, hasExplicitId() ? id : null),
      Math.max(occurrence, 1),
      segmentIndex
    );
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
}
