package org.splittune.client.tokenizer;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/** Byte-pair encoding. It streams its definition, whose JSON tree would not fit an application's heap. */
final class BpeModel {

  private static final int MERGED = -1; // Replaces the id of a symbol that its left neighbor has absorbed.

  private final Map<String, Integer> ids = new HashMap<>();
  private final List<String> tokens = new ArrayList<>(); // By id.
  private final Map<Long, Integer> mergeRanks = new HashMap<>(); // By getPairKey.
  private final List<Integer> mergedIds = new ArrayList<>(); // By rank.
  private final Integer[] byteIds = new Integer[256]; // All null without byte_fallback.
  private final boolean ignoresMerges;
  private final boolean fusesUnknowns;
  private final Integer unknownId;

  BpeModel(JsonReader reader) throws IOException {
    JsonObject options = new JsonObject();
    for (reader.beginObject(); reader.hasNext(); ) {
      String name = reader.nextName();
      if (name.equals("vocab")) {
        readVocabulary(reader);
      } else if (name.equals("merges")) {
        readMerges(reader);
      } else {
        options.add(name, JsonParser.parseReader(reader));
        String type = Components.getString(options, "type", "BPE");
        Components.requireSupport(type.equals("BPE"), "model=" + type);
      }
    }
    reader.endObject();
    for (String name : new String[] { "continuing_subword_prefix", "end_of_word_suffix", "dropout" }) {
      Components.requireSupport(
        Components.getString(options, name, "").matches("|0\\.0"),
        name + "=" + options.get(name)
      );
    }
    for (int value = 0; value < 256 && Components.getFlag(options, "byte_fallback", false); value++) {
      byteIds[value] = ids.get(String.format("<0x%02X>", value));
    }
    ignoresMerges = Components.getFlag(options, "ignore_merges", false);
    fusesUnknowns = Components.getFlag(options, "fuse_unk", false);
    unknownId = ids.get(Components.getString(options, "unk_token", null));
  }

  /** Returns null for an id without a token. */
  String getToken(int id) {
    return id >= 0 && id < tokens.size() ? tokens.get(id) : null;
  }

  /** Applies the merge of the lowest rank, leftmost first, until none applies. It takes O(n log n) time. */
  void encodeWord(String word, List<Integer> output) {
    if (ignoresMerges && ids.containsKey(word)) {
      output.add(ids.get(word));
      return;
    }
    int[] symbols = listSymbols(word);
    int[] previous = new int[symbols.length];
    int[] next = new int[symbols.length];
    PriorityQueue<Long> candidates = new PriorityQueue<>(); // The rank, then the index of the left symbol.
    for (int index = 0; index < symbols.length; index++) {
      previous[index] = index - 1;
      next[index] = index + 1;
      addCandidate(candidates, symbols, index, index + 1);
    }
    while (!candidates.isEmpty()) {
      int rank = (int) (candidates.peek() >> 32);
      int left = candidates.poll().intValue();
      if (getRank(symbols, left, next[left]) == rank) {
        symbols[left] = mergedIds.get(rank);
        symbols[next[left]] = MERGED;
        next[left] = next[next[left]];
        if (next[left] < symbols.length) {
          previous[next[left]] = left;
        }
        addCandidate(candidates, symbols, previous[left], left);
        addCandidate(candidates, symbols, left, next[left]);
      }
    }
    for (int index = 0; index < symbols.length; index = next[index]) {
      output.add(symbols[index]);
    }
  }

  private int[] listSymbols(String word) {
    List<Integer> symbols = new ArrayList<>();
    boolean followsUnknown = false;
    for (int index = 0; index < word.length(); ) {
      String character = word.substring(index, word.offsetByCodePoints(index, 1));
      index += character.length();
      List<Integer> parts = new ArrayList<>();
      if (ids.containsKey(character)) {
        parts.add(ids.get(character));
      } else {
        for (byte value : character.getBytes(StandardCharsets.UTF_8)) {
          parts.add(byteIds[value & 0xFF]);
        }
      }
      boolean isUnknown = parts.contains(null);
      if (!isUnknown) {
        symbols.addAll(parts);
      } else if (unknownId != null && !(fusesUnknowns && followsUnknown)) {
        symbols.add(unknownId);
      }
      followsUnknown = isUnknown;
    }
    return symbols.stream().mapToInt(Integer::intValue).toArray();
  }

  private void addCandidate(PriorityQueue<Long> candidates, int[] symbols, int left, int right) {
    long rank = getRank(symbols, left, right);
    if (rank >= 0) {
      candidates.add((rank << 32) | left);
    }
  }

  /** Returns -1 unless the symbols at both indexes exist and have a merge. */
  private int getRank(int[] symbols, int left, int right) {
    boolean exists = left >= 0 && right < symbols.length && symbols[left] != MERGED;
    return exists ? mergeRanks.getOrDefault(getPairKey(symbols[left], symbols[right]), -1) : -1;
  }

  /**
   * The odd factor is a bijection. Without it, Long.hashCode would be leftId ^ rightId, which collides often.
   */
  private static long getPairKey(int leftId, int rightId) {
    return (((long) leftId << 32) | rightId) * 0x9E3779B97F4A7C15L;
  }

  private void readVocabulary(JsonReader reader) throws IOException {
    for (reader.beginObject(); reader.hasNext(); ) {
      String token = reader.nextName();
      int id = reader.nextInt();
      ids.put(token, id);
      while (tokens.size() <= id) {
        tokens.add(null);
      }
      tokens.set(id, token);
    }
    reader.endObject();
  }

  private void readMerges(JsonReader reader) throws IOException {
    for (reader.beginArray(); reader.hasNext(); ) {
      String[] pair;
      if (reader.peek() == JsonToken.STRING) {
        pair = reader.nextString().split(" ", 2);
      } else {
        reader.beginArray();
        pair = new String[] { reader.nextString(), reader.nextString() };
        reader.endArray();
      }
      Integer mergedId = ids.get(pair[0] + pair[1]);
      Components.requireSupport(
        mergedId != null,
        "the merge " + pair[0] + " " + pair[1] + ", whose result is not in vocab"
      );
      mergeRanks.put(getPairKey(ids.get(pair[0]), ids.get(pair[1])), mergedIds.size());
      mergedIds.add(mergedId);
    }
    reader.endArray();
  }
}
