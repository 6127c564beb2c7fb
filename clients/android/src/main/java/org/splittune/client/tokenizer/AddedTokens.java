package org.splittune.client.tokenizer;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/** The tokens that are matched in the text before the model sees it. */
final class AddedTokens {

  private static final class Token {

    int id;
    String text; // Normalized, if isNormalized.
    boolean isSpecial;
    boolean isNormalized;
  }

  private final Map<Character, List<Token>> tokensByFirstCharacter = new HashMap<>();
  private final Map<Integer, Token> tokensById = new HashMap<>();

  AddedTokens(JsonArray definitions, UnaryOperator<String> normalizer) {
    for (JsonElement element : definitions) {
      JsonObject definition = element.getAsJsonObject();
      Token token = new Token();
      token.id = definition.get("id").getAsInt();
      token.isSpecial = Components.getFlag(definition, "special", false);
      token.isNormalized = Components.getFlag(definition, "normalized", false);
      String content = definition.get("content").getAsString();
      token.text = token.isNormalized ? normalizer.apply(content) : content;
      for (String option : new String[] { "single_word", "lstrip", "rstrip" }) {
        boolean isUsed = !token.isSpecial && Components.getFlag(definition, option, false);
        Components.requireSupport(!isUsed, "the added token " + content + " with " + option + "=true");
      }
      tokensById.put(token.id, token);
      tokensByFirstCharacter.computeIfAbsent(token.text.charAt(0), key -> new ArrayList<>()).add(token);
    }
  }

  /** Returns the text of an added token, null for a special one, and modelToken for any other id. */
  String getText(int id, String modelToken) {
    Token token = tokensById.get(id);
    return token == null ? modelToken : token.isSpecial ? null : token.text;
  }

  /**
   * Appends the ids of the leftmost-longest matches, and passes each text between them to encoder, with
   * whether it is at the start. A special token stays in the text, but hides the matches that overlap it.
   */
  void splitText(String text, boolean isNormalized, List<Integer> ids, BiConsumer<String, Boolean> encoder) {
    int start = 0;
    for (int index = 0; index < text.length(); ) {
      Token token = findLongestMatch(text, index, isNormalized);
      int end = index + (token == null ? 1 : token.text.length());
      if (token != null && !token.isSpecial) {
        if (start < index) {
          encoder.accept(text.substring(start, index), start == 0);
        }
        ids.add(token.id);
        start = end;
      }
      index = end;
    }
    if (start < text.length()) {
      encoder.accept(text.substring(start), start == 0);
    }
  }

  private Token findLongestMatch(String text, int index, boolean isNormalized) {
    List<Token> candidates = tokensByFirstCharacter.get(text.charAt(index));
    Token longest = null;
    if (candidates != null) {
      for (Token token : candidates) {
        boolean isLonger = longest == null || token.text.length() > longest.text.length();
        if (token.isNormalized == isNormalized && isLonger && text.startsWith(token.text, index)) {
          longest = token;
        }
      }
    }
    return longest;
  }
}
