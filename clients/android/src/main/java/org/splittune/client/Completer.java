package org.splittune.client;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.splittune.client.tokenizer.Tokenizer;

/**
 * Completes one prefix greedily, with a request for each token. It starts again if the job or the pin
 * changes.
 */
final class Completer {

  private final String prefix;
  private final int maxTokenCount;
  private TreeSearch search;
  private List<Integer> promptIds;
  private boolean hasFirstToken;
  private int addedCount; // Of the tokens that add text.
  private Long pinnedVersion;

  Completer(String prefix, int maxTokenCount) {
    this.prefix = prefix;
    this.maxTokenCount = maxTokenCount;
  }

  /** Returns null until the completion has ended. */
  Completion requestToken(TreeSearch currentSearch, PoolClient client) throws IOException {
    Manifest manifest = currentSearch.state.manifest;
    Tokenizer tokenizer = currentSearch.state.bundle.tokenizer;
    if (search != currentSearch) {
      promptIds = tokenizer.encodeText(Note.normalizeText("prefix", prefix));
      if (promptIds.size() >= manifest.maxStepTokens) {
        throw new IllegalArgumentException(
          "prefix has " + promptIds.size() + " tokens; the limit is " + (manifest.maxStepTokens - 1)
        );
      }
      search = currentSearch;
      search.startSearch("prefix", Collections.singletonList(promptIds), Note.endsWithSpace(prefix), 1, null);
      hasFirstToken = false;
      addedCount = 0;
    }
    Message reply = search.requestLevel(client);
    if (reply == null) {
      return null;
    }

    Long previousVersion = pinnedVersion;
    pinnedVersion = reply.getFlag("is_pinned") ? reply.getLong("version") : null;
    if (hasFirstToken && !Objects.equals(pinnedVersion, previousVersion)) {
      search = null;
      return null;
    }
    List<Message> candidates = reply.getMessages("candidates");
    List<Integer> tokenIds = candidates.isEmpty() ? promptIds : candidates.get(0).getIntegers("token_ids");
    boolean hasEnded = !tokenIds.isEmpty() && tokenIds.get(tokenIds.size() - 1) == manifest.endOfTextId;
    tokenIds = hasEnded ? tokenIds.subList(0, tokenIds.size() - 1) : tokenIds;
    if (hasFirstToken || !tokenizer.decodeTokens(tokenIds).equals(tokenizer.decodeTokens(promptIds))) {
      addedCount++;
    }
    hasFirstToken = true;
    if (!hasEnded && addedCount < maxTokenCount && tokenIds.size() < manifest.maxStepTokens) {
      search.startSearch("token", Collections.singletonList(tokenIds), false, 1, reply.getLong("version"));
      return null;
    }
    String text = tokenizer.decodeContinuation(promptIds, tokenIds);
    return new Completion(
      Note.endsWithSpace(prefix) ? text.replaceFirst("^\\s+", "") : text,
      reply.getLong("version"),
      reply.getString("weights")
    );
  }
}
