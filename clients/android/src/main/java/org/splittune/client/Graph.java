package org.splittune.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;

/** Runs front.onnx on one thread, through ONNX Runtime's C API. It reads the weights in place. */
final class Graph {

  interface Weights {
    ByteBuffer getTensor(Manifest.Tensor tensor);
  }

  // Values of ONNXTensorElementDataType.
  private static final int FLOAT32 = 1;
  private static final int INT64 = 7;
  // ONNX Runtime keeps its buffers between steps up to this length, which saves their page faults.
  private static final int MAX_RETAINED_TOKEN_COUNT = 64;

  private final Manifest manifest;
  private final Embedding embedding;
  private final byte[] joinedNames; // Of the output and then the inputs, each followed by a zero byte.
  private final NativeMemory memory; // Holds the output, and the inputs other than the weights.
  private final long session;

  Graph(CheckedFile file, Manifest manifest, Embedding embedding, Resources resources) throws IOException {
    this.manifest = manifest;
    this.embedding = embedding;
    StringBuilder names = new StringBuilder("activations\0embedded\0positions\0signs\0epsilon\0");
    manifest.tensors.forEach(tensor -> names.append(tensor.name).append('\0'));
    joinedNames = Bytes.encodeText(names.toString());
    memory = resources.add(
      new NativeMemory(manifest.maxStepTokens * (12L * manifest.hiddenSize + 8) + 4L * manifest.signCount + 4)
    );
    try (NativeMemory model = new NativeMemory(file.sizeBytes)) {
      file.readRange(0, model.sliceRange(0, (int) file.sizeBytes));
      synchronized (Graph.class) {
        // The first call initializes the runtime.
        session = createSession(model.sliceRange(0, (int) file.sizeBytes));
      }
    }
    resources.add(() -> releaseSession(session));
  }

  /**
   * Returns both passes, [2, tokenCount, hiddenSize], valid until the next call. notes has the input ids of
   * each note, maxStepTokens at most.
   */
  FloatBuffer computePasses(Weights weights, List<int[]> notes, long seed, double epsilon)
    throws IOException {
    int tokenCount = notes
      .stream()
      .mapToInt(note -> note.length)
      .sum();
    int passSizeBytes = 4 * tokenCount * manifest.hiddenSize;
    ByteBuffer output = memory.sliceRange(0, 2 * passSizeBytes);
    ByteBuffer positions = memory.sliceRange(2 * passSizeBytes, 8 * tokenCount);
    ByteBuffer embedded = memory.sliceRange(2 * passSizeBytes + 8 * tokenCount, passSizeBytes);
    int signOffset = 3 * passSizeBytes + 8 * tokenCount;
    ByteBuffer signs = memory.sliceRange(signOffset, 4 * manifest.signCount);
    ByteBuffer epsilons = memory.sliceRange(signOffset + signs.capacity(), 4).putFloat((float) epsilon);
    for (int[] note : notes) {
      for (int position = 0; position < note.length; position++) {
        embedding.readRow(note[position], embedded);
        positions.putLong(position);
      }
    }
    byte[] direction = Hashes.generateDirection(seed, manifest.signCount);
    for (int index = 0; index < manifest.signCount; index++) {
      signs.putFloat(1 - 2 * ((direction[index / 8] >> (index % 8)) & 1));
    }

    long[] values = new long[5 + manifest.tensors.size()];
    try {
      values[0] = createValue(output, FLOAT32, 2, tokenCount, manifest.hiddenSize);
      values[1] = createValue(embedded, FLOAT32, tokenCount, manifest.hiddenSize);
      values[2] = createValue(positions, INT64, tokenCount);
      values[3] = createValue(signs, FLOAT32, manifest.signCount);
      values[4] = createValue(epsilons, FLOAT32, 1);
      int index = 5;
      for (Manifest.Tensor tensor : manifest.tensors) {
        values[index++] = createValue(weights.getTensor(tensor), FLOAT32, tensor.shape);
      }
      runSession(session, joinedNames, values, tokenCount > MAX_RETAINED_TOKEN_COUNT);
    } finally {
      Arrays.stream(values)
        .filter(value -> value != 0)
        .forEach(Graph::releaseValue);
    }
    return output.asFloatBuffer();
  }

  private static native long createSession(ByteBuffer model) throws IOException;

  private static native void releaseSession(long session);

  private static native long createValue(ByteBuffer content, int elementType, long... shape)
    throws IOException;

  private static native void releaseValue(long value);

  private static native void runSession(long session, byte[] joinedNames, long[] values, boolean shrinksArena)
    throws IOException;
}
