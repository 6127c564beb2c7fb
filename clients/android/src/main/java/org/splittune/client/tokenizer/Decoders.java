package org.splittune.client.tokenizer;

import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The decoders of tokenizer.json. Each maps a list of texts to another. */
final class Decoders {

  private static final Pattern BYTE_TOKEN = Pattern.compile("<0x[0-9A-Fa-f]{2}>");

  private Decoders() {}

  static UnaryOperator<List<String>> parseStage(JsonObject stage) {
    switch (Components.getType(stage)) {
      case "ByteLevel":
        return tokens -> Collections.singletonList(ByteAlphabet.decodeTokens(tokens));
      case "ByteFallback":
        return Decoders::decodeByteTokens;
      case "Fuse":
        return tokens -> Collections.singletonList(String.join("", tokens));
      case "Replace":
        return mapTokens(Components.parseReplacement(stage));
      case "Strip":
        Components.requireSupport(
          stage.get("start").getAsInt() == 1 && stage.get("stop").getAsInt() == 0,
          "decoder=" + stage
        );
        String prefix = stage.get("content").getAsString();
        return mapTokens(token -> token.startsWith(prefix) ? token.substring(prefix.length()) : token);
      default:
        throw new UnsupportedOperationException("decoder=" + Components.getType(stage));
    }
  }

  private static UnaryOperator<List<String>> mapTokens(UnaryOperator<String> function) {
    return tokens -> tokens.stream().map(function).collect(Collectors.toList());
  }

  private static List<String> decodeByteTokens(List<String> tokens) {
    List<String> result = new ArrayList<>();
    for (int index = 0; index < tokens.size(); ) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      for (; index < tokens.size() && BYTE_TOKEN.matcher(tokens.get(index)).matches(); index++) {
        content.write(Integer.parseInt(tokens.get(index).substring(3, 5), 16));
      }
      String text = new String(content.toByteArray(), StandardCharsets.UTF_8);
      if (content.size() == 0) {
        result.add(tokens.get(index++));
      } else if (Arrays.equals(text.getBytes(StandardCharsets.UTF_8), content.toByteArray())) {
        result.add(text);
      } else {
        result.addAll(Collections.nCopies(content.size(), "\uFFFD"));
      }
    }
    return result;
  }
}
