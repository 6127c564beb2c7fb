package org.splittune.client.tokenizer;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.stream.JsonReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A BPE tokenizer from a Hugging Face tokenizer.json. It adds no special tokens, and reads their spelling as
 * plain text. This package is internal to the library.
 */
public final class Tokenizer {

  private final BpeModel model;
  private final UnaryOperator<String> normalizer;
  private final AddedTokens addedTokens;
  private final List<PreTokenizer> preTokenizers = new ArrayList<>();
  private final List<UnaryOperator<List<String>>> decoders = new ArrayList<>();

  /**
   * Throws UnsupportedOperationException, which names the component, unless it can reproduce the file's
   * tokens.
   */
  public Tokenizer(Reader content) throws IOException {
    JsonObject definition = new JsonObject();
    BpeModel parsedModel = null;
    JsonReader reader = new JsonReader(content);
    for (reader.beginObject(); reader.hasNext(); ) {
      String name = reader.nextName();
      if (name.equals("model")) {
        parsedModel = new BpeModel(reader);
      } else {
        definition.add(name, JsonParser.parseReader(reader));
      }
    }
    model = parsedModel;
    normalizer = Normalizers.parseStages(listStages(definition.get("normalizer"), "normalizers"));
    addedTokens = new AddedTokens(definition.getAsJsonArray("added_tokens"), normalizer);
    for (JsonObject stage : listStages(definition.get("pre_tokenizer"), "pretokenizers")) {
      preTokenizers.add(PreTokenizer.parseStage(stage));
    }
    for (JsonObject stage : listStages(definition.get("decoder"), "decoders")) {
      decoders.add(Decoders.parseStage(stage));
    }
    Components.requireSupport(!decoders.isEmpty(), "decoder=null");
  }

  public List<Integer> encodeText(String text) {
    List<Integer> ids = new ArrayList<>();
    addedTokens.splitText(text, false, ids, (part, isFirstPart) ->
      addedTokens.splitText(normalizer.apply(part), true, ids, (piece, isFirstPiece) ->
        encodePiece(piece, isFirstPart && isFirstPiece, 0, ids)
      )
    );
    return ids;
  }

  /**
   * Returns the text that tokenIds add after its first promptCount ids, up to the first incomplete character.
   */
  public String decodeContinuation(List<Integer> promptIds, List<Integer> tokenIds) {
    // One incomplete character makes a byte-fallback decoder replace all adjacent byte tokens.
    String prompt = decodeTokens(promptIds);
    String longest = "";
    for (int end = 1; end <= tokenIds.size(); end++) {
      String text = decodeTokens(tokenIds.subList(0, end)) + '\uFFFD';
      if (text.startsWith(prompt) && text.length() > prompt.length()) {
        String continuation = text.substring(prompt.length(), text.indexOf('\uFFFD', prompt.length()));
        longest = continuation.length() > longest.length() ? continuation : longest;
      }
    }
    return longest;
  }

  /** Skips special tokens, and the ids of a padded vocabulary. */
  public String decodeTokens(List<Integer> tokenIds) {
    List<String> tokens = new ArrayList<>();
    for (int id : tokenIds) {
      String token = addedTokens.getText(id, model.getToken(id));
      if (token != null) {
        tokens.add(token);
      }
    }
    for (UnaryOperator<List<String>> decoder : decoders) {
      tokens = decoder.apply(tokens);
    }
    return String.join("", tokens);
  }

  private void encodePiece(String piece, boolean startsText, int stageIndex, List<Integer> ids) {
    if (stageIndex == preTokenizers.size()) {
      model.encodeWord(piece, ids);
      return;
    }
    for (String part : preTokenizers.get(stageIndex).splitPiece(piece, startsText)) {
      encodePiece(part, startsText, stageIndex + 1, ids);
      startsText = false;
    }
  }

  private static List<JsonObject> listStages(JsonElement component, String sequenceKey) {
    if (component == null || component.isJsonNull()) {
      return Collections.emptyList();
    }
    if (!component.getAsJsonObject().has(sequenceKey)) {
      return Collections.singletonList(component.getAsJsonObject());
    }
    List<JsonObject> stages = new ArrayList<>();
    for (JsonElement stage : component.getAsJsonObject().getAsJsonArray(sequenceKey)) {
      stages.addAll(listStages(stage, sequenceKey));
    }
    return stages;
  }
}
