package org.splittune.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One search of /v1/complete at a time, with a request for each level of its tree. Not thread-safe. */
final class TreeSearch {

  private static final int MAX_SEARCH_ROW_COUNT = 128;
  private static final int FRONT_ID_SIZE_BYTES = 16;

  final JobState state;
  // A path has the tokens from the start of the text to a row.
  private final Set<List<Integer>> paths = new LinkedHashSet<>();
  private final Map<List<Integer>, byte[]> activations = new HashMap<>();
  private List<List<Integer>> sentPaths = Collections.emptyList(); // Those that the server has.
  private final byte[] frontId = new byte[FRONT_ID_SIZE_BYTES];
  private int frontStepCount = -1;
  private List<Integer> prompt;
  private String goal;
  private boolean endsWithSpace;
  private int wordCount;
  private Long previousVersion;

  TreeSearch(JobState state) {
    this.state = state;
  }

  /** Each of tokenLists lacks the start token. The first is the prompt, and the others are likely results. */
  void startSearch(
    String goal,
    List<List<Integer>> tokenLists,
    boolean endsWithSpace,
    int wordCount,
    Long previousVersion
  ) {
    this.goal = goal;
    this.endsWithSpace = endsWithSpace;
    this.wordCount = wordCount;
    this.previousVersion = previousVersion;
    int positionCount = state.manifest.maxStepTokens;
    // Half of the rows stay free for the search.
    int maxRowCount = tokenLists.get(0).size() + 1 + Math.min(MAX_SEARCH_ROW_COUNT, positionCount) / 2;
    paths.clear();
    prompt = null;
    for (List<Integer> tokenIds : tokenLists) {
      List<Integer> path = new ArrayList<>(tokenIds);
      path.add(0, state.manifest.startOfTextId);
      prompt = prompt == null ? path : prompt;
      for (int end = 1; end <= Math.min(path.size(), positionCount) && paths.size() < maxRowCount; end++) {
        paths.add(path.subList(0, end));
      }
    }
  }

  /** Returns the last response once the search has ended, and null before. */
  Message requestLevel(PoolClient client) throws IOException {
    if (frontStepCount != state.front.getStepCount()) {
      frontStepCount = state.front.getStepCount();
      new SecureRandom().nextBytes(frontId);
      activations.clear();
      sentPaths = Collections.emptyList();
    }
    activations.keySet().retainAll(paths);
    Set<List<Integer>> orderedPaths = new LinkedHashSet<>(sentPaths);
    orderedPaths.retainAll(paths);
    int sentCount = orderedPaths.size();
    orderedPaths.addAll(paths);
    List<List<Integer>> rows = new ArrayList<>(orderedPaths);
    sentPaths = Collections.emptyList(); // After a failure, the next request may reach another server.
    byte[] request = encodeRequest(rows, computeActivations(rows.subList(sentCount, rows.size())));
    Message reply = client.sendMessage("complete", request, "candidates", "cache_miss");
    if (reply.getType().equals("cache_miss")) {
      if (sentCount == 0) {
        throw client.createBackoff("the pool reports a cache miss for a request with all rows");
      }
      return null;
    }
    sentPaths = rows;
    previousVersion = reply.getLong("version");
    List<List<Integer>> extensions = reply.getIntegerLists("extensions");
    for (List<Integer> extension : extensions) {
      List<Integer> path = new ArrayList<>(rows.get(extension.get(0)));
      path.add(extension.get(1));
      paths.add(path);
    }
    return extensions.isEmpty() ? reply : null;
  }

  private byte[] encodeRequest(List<List<Integer>> rows, byte[] newActivations)
    throws IOException {
    ByteBuffer tokenIds = Bytes.allocateBuffer(Integer.BYTES * rows.size());
    ByteBuffer parents = Bytes.allocateBuffer(Short.BYTES * rows.size());
    for (List<Integer> path : rows) {
      tokenIds.putInt(path.get(path.size() - 1));
      parents.putShort((short) rows.indexOf(path.subList(0, path.size() - 1)));
    }
    return Message.of(
      "job_id",
      state.manifest.jobId,
      "goal",
      goal,
      "front_id",
      frontId,
      "token_ids",
      tokenIds.array(),
      "parents",
      parents.array(),
      "prompt_index",
      rows.indexOf(prompt),
      "activations",
      newActivations,
      "ends_with_space",
      endsWithSpace,
      "word_count",
      wordCount,
      "previous_version",
      previousVersion,
      "last_ticket",
      state.getLastTicket()
    ).toBytes();
  }

  /** The graph keeps no keys and values, so it runs on the whole path of each new leaf. */
  private byte[] computeActivations(List<List<Integer>> rows) throws IOException {
    int rowSizeBytes = Short.BYTES * state.manifest.hiddenSize;
    for (int index = rows.size() - 1; index >= 0; index--) {
      List<Integer> path = rows.get(index);
      if (!activations.containsKey(path)) {
        int[] inputs = path.stream().mapToInt(Integer::intValue).toArray();
        byte[] values = Encodings.encodePasses(
          state.bundle.graph.computePasses(state.front, Collections.singletonList(inputs), 0, 0),
          state.manifest.hiddenSize,
          Encodings.FLOAT16
        )[0];
        for (int end = 1; end <= path.size(); end++) {
          byte[] row = Arrays.copyOfRange(values, (end - 1) * rowSizeBytes, end * rowSizeBytes);
          activations.putIfAbsent(path.subList(0, end), row);
        }
      }
    }
    ByteBuffer content = Bytes.allocateBuffer(rows.size() * rowSizeBytes);
    rows.forEach(path -> content.put(activations.get(path)));
    return content.array();
  }
}
