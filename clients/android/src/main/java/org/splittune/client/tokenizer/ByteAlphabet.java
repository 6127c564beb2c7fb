package org.splittune.client.tokenizer;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The printable character that stands for each byte in a byte-level vocabulary. */
final class ByteAlphabet {

  private static final String CHARACTERS = listCharacters();

  private ByteAlphabet() {}

  static String encodeText(String text) {
    StringBuilder result = new StringBuilder();
    for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
      result.append(CHARACTERS.charAt(value & 0xFF));
    }
    return result.toString();
  }

  /** A token with other characters, such as an added one, stands for itself. */
  static String decodeTokens(List<String> tokens) {
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    for (String token : tokens) {
      if (token.chars().allMatch(character -> CHARACTERS.indexOf(character) >= 0)) {
        token.chars().forEach(character -> result.write(CHARACTERS.indexOf(character)));
      } else {
        byte[] content = token.getBytes(StandardCharsets.UTF_8);
        result.write(content, 0, content.length);
      }
    }
    return new String(result.toByteArray(), StandardCharsets.UTF_8);
  }

  private static String listCharacters() {
    StringBuilder characters = new StringBuilder();
    char substitute = 0x100;
    for (char value = 0; value < 0x100; value++) {
      boolean isPrintable = (value > 0x20 && value < 0x7F) || (value > 0xA0 && value != 0xAD);
      characters.append(isPrintable ? value : substitute++);
    }
    return characters.toString();
  }
}
