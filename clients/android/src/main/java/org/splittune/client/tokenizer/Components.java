package org.splittune.client.tokenizer;

import com.google.gson.JsonObject;
import java.util.function.UnaryOperator;

/** Reads the options of a component of tokenizer.json. */
final class Components {

  private Components() {}

  static String getString(JsonObject component, String name, String defaultValue) {
    return component.has(name) && !component.get(name).isJsonNull()
      ? component.get(name).getAsString()
      : defaultValue;
  }

  static boolean getFlag(JsonObject component, String name, boolean defaultValue) {
    return Boolean.parseBoolean(getString(component, name, String.valueOf(defaultValue)));
  }

  static String getType(JsonObject component) {
    return getString(component, "type", "");
  }

  /** Parses a Replace component, whose pattern must be a plain string. */
  static UnaryOperator<String> parseReplacement(JsonObject component) {
    String target = getString(component.getAsJsonObject("pattern"), "String", "");
    requireSupport(!target.isEmpty(), "Replace with pattern=" + component.get("pattern"));
    String content = getString(component, "content", "");
    return text -> text.replace(target, content);
  }

  static void requireSupport(boolean isSupported, String description) {
    if (!isSupported) {
      throw new UnsupportedOperationException(description);
    }
  }
}
