package org.splittune.client.tokenizer;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A stage that divides text into the words that the model encodes separately. */
interface PreTokenizer {
  String BYTE_LEVEL_REGEX =
    "'s|'t|'re|'ve|'m|'ll|'d| ?\\p{L}+| ?\\p{N}+| ?[^\\s\\p{L}\\p{N}]+|\\s+(?!\\S)|\\s+";
  // The package's Digits stage also knows the numbers of Unicode 17: U+11DE0 to U+11DE9, and U+16FF4 to
  // U+16FF6.
  String DIGIT_REGEX = "[\\p{N}\uD807\uDDE0-\uD807\uDDE9\uD81B\uDFF4-\uD81B\uDFF6]";

  /** Neither piece nor any result is empty. */
  List<String> splitPiece(String piece, boolean startsText);

  static PreTokenizer parseStage(JsonObject stage) {
    switch (Components.getType(stage)) {
      case "ByteLevel":
        boolean addsSpace = Components.getFlag(stage, "add_prefix_space", true);
        SplitPattern words = Components.getFlag(stage, "use_regex", true)
          ? new SplitPattern(BYTE_LEVEL_REGEX)
          : null;
        return (piece, startsText) -> {
          String text = addsSpace && !piece.startsWith(" ") ? " " + piece : piece;
          List<String> parts =
            words == null ? new ArrayList<>(Collections.singleton(text)) : words.splitText(text);
          parts.replaceAll(ByteAlphabet::encodeText);
          return parts;
        };
      case "Digits":
        SplitPattern digits = new SplitPattern(
          DIGIT_REGEX + (Components.getFlag(stage, "individual_digits", false) ? "" : "+")
        );
        return (piece, startsText) -> digits.splitText(piece);
      case "Split":
        String regex = Components.getString(stage.getAsJsonObject("pattern"), "Regex", null);
        boolean isIsolated = Components.getString(stage, "behavior", "").equals("Isolated");
        Components.requireSupport(regex != null && isIsolated, "pre_tokenizer=" + stage);
        SplitPattern pattern = new SplitPattern(regex);
        return (piece, startsText) -> pattern.splitText(piece);
      case "Metaspace":
        Components.requireSupport(!Components.getFlag(stage, "split", true), "Metaspace with split=true");
        String space = stage.get("replacement").getAsString();
        String scheme = Components.getString(stage, "prepend_scheme", "always");
        return (piece, startsText) -> {
          String text = piece.replace(" ", space);
          boolean prepends = scheme.equals("always") || (scheme.equals("first") && startsText);
          return Collections.singletonList(prepends && !text.startsWith(space) ? space + text : text);
        };
      default:
        throw new UnsupportedOperationException("pre_tokenizer=" + Components.getType(stage));
    }
  }
}
