package org.splittune.client;

import java.io.IOException;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Completes one prefix greedily, with a request for each token. It starts again if the job or the pin
 * changes.
 */
final class Completer {

  private final String prefix;
  private final int maxTokenCount;
  private final List<Integer> tokenIds = new ArrayList<>(); // Of the prompt and its continuation.
  private String jobId;
  private int promptCount;
  private Long pinnedVersion;

  Completer(String prefix, int maxTokenCount) {
    this.prefix = prefix;
    this.maxTokenCount = maxTokenCount;
  }

  /** Returns null until the completion has ended. */
  Completion requestToken(JobState state, PoolClient client) throws IOException {
    Manifest manifest = state.manifest;
    if (!manifest.jobId.equals(jobId)) {
      tokenIds.clear();
      // A space belongs to the token after it, so the model never saw a trailing one in training.
      tokenIds.addAll(state.bundle.tokenizer.encodeText(Note.normalizeText("prefix", prefix)));
      promptCount = tokenIds.size();
      if (promptCount >= manifest.maxStepTokens) {
        throw new IllegalArgumentException(
          "prefix has " + promptCount + " tokens; the limit is " + (manifest.maxStepTokens - 1)
        );
      }
      jobId = manifest.jobId;
    }
    int[] inputs = Stream.concat(Stream.of(manifest.startOfTextId), tokenIds.stream())
      .mapToInt(Integer::intValue)
      .toArray();
    FloatBuffer passes = state.bundle.graph.computePasses(
      state.front,
      Collections.singletonList(inputs),
      0,
      0
    );
    byte[] activations = Encodings.encodePasses(passes, manifest.hiddenSize, Encodings.FLOAT16)[0];
    Message request = Message.of(
      "job_id",
      jobId,
      "activations",
      activations,
      "last_ticket",
      state.getLastTicket()
    );
    Message prediction = client.sendMessage("predict", request.toBytes(), "prediction");

    Long previousVersion = pinnedVersion;
    pinnedVersion = prediction.getFlag("is_pinned") ? prediction.getLong("version") : null;
    if (!Objects.equals(pinnedVersion, previousVersion) && tokenIds.size() > promptCount) {
      tokenIds.subList(promptCount, tokenIds.size()).clear();
      return null;
    }
    int tokenId = (int) prediction.getLong("token_id");
    if (tokenId != manifest.endOfTextId) {
      tokenIds.add(tokenId);
      if (tokenIds.size() - promptCount < maxTokenCount && tokenIds.size() < manifest.maxStepTokens) {
        return null;
      }
    }
    String text = state.bundle.tokenizer.decodeContinuation(tokenIds, promptCount);
    boolean endsWithSpace = !prefix.isEmpty() && Note.isWhitespace(prefix.charAt(prefix.length() - 1));
    return new Completion(
      endsWithSpace ? text.replaceFirst("^\\s+", "") : text,
      prediction.getLong("version"),
      prediction.getString("weights")
    );
  }
}
