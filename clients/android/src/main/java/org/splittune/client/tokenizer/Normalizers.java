package org.splittune.client.tokenizer;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.function.UnaryOperator;

/** The normalizers of tokenizer.json. */
final class Normalizers {

  private Normalizers() {}

  static UnaryOperator<String> parseStages(List<JsonObject> stages) {
    UnaryOperator<String> normalizer = text -> text;
    for (JsonObject stage : stages) {
      UnaryOperator<String> earlier = normalizer;
      UnaryOperator<String> next = parseStage(stage);
      normalizer = text -> next.apply(earlier.apply(text));
    }
    return normalizer;
  }

  private static UnaryOperator<String> parseStage(JsonObject stage) {
    switch (Components.getType(stage)) {
      case "NFC":
        return UnicodeVersions::normalizeText;
      case "Prepend":
        String prefix = stage.get("prepend").getAsString();
        return text -> text.isEmpty() ? text : prefix + text;
      case "Replace":
        return Components.parseReplacement(stage);
      default:
        throw new UnsupportedOperationException("normalizer=" + Components.getType(stage));
    }
  }
}
