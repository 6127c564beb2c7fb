package org.splittune.client;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.bouncycastle.util.encoders.Hex;

/**
 * The device's weights: the base weights, replayed with a prefix of the ack log. Discard it after an
 * exception.
 */
final class Front implements Graph.Weights {

  private static final int MAX_BATCH_STEP_COUNT = 128; // As in updates.h.
  private static final int CHUNK_SIZE_BYTES = 1 << 18;

  private final Manifest manifest;
  private final BaseWeights baseWeights;
  private final AckLog log;
  private final NativeMemory weights;
  private final NativeMemory scratch;
  private final int streamSizeBytes;
  private StepRule rule;

  /** Call loadBase or loadWeights next. */
  Front(Manifest manifest, BaseWeights baseWeights, AckLog log, Resources resources) throws IOException {
    this.manifest = manifest;
    this.baseWeights = baseWeights;
    this.log = log;
    streamSizeBytes = (manifest.signCount + 7) / 8;
    weights = resources.add(new NativeMemory(manifest.frontSizeBytes));
    scratch = resources.add(
      new NativeMemory(Math.max(CHUNK_SIZE_BYTES, (long) MAX_BATCH_STEP_COUNT * streamSizeBytes))
    );
  }

  int getStepCount() {
    return rule.getSequence();
  }

  @Override
  public ByteBuffer getTensor(Manifest.Tensor tensor) {
    return weights.sliceRange(tensor.offsetBytes, tensor.sizeBytes);
  }

  void loadBase() throws IOException {
    for (Manifest.Tensor tensor : manifest.tensors) {
      baseWeights.readTensor(tensor, 0, getTensor(tensor));
    }
    rule = new StepRule(manifest);
  }

  /** Reads what writeWeights wrote after stepCount acks of the log. */
  void loadWeights(DataInputStream input, int stepCount) throws IOException {
    ByteBuffer output = weights.sliceRange(0, manifest.frontSizeBytes);
    for (byte[] chunk = new byte[CHUNK_SIZE_BYTES]; output.hasRemaining(); ) {
      int count = Math.min(chunk.length, output.remaining());
      input.readFully(chunk, 0, count);
      output.put(chunk, 0, count);
    }
    rule = new StepRule(manifest);
    while (getStepCount() < stepCount) {
      rule.takeCoefficient(log.getScalar(getStepCount()));
    }
  }

  void writeWeights(OutputStream output) throws IOException {
    ByteBuffer input = weights.sliceRange(0, manifest.frontSizeBytes);
    for (byte[] chunk = new byte[CHUNK_SIZE_BYTES]; input.hasRemaining(); ) {
      int count = Math.min(chunk.length, input.remaining());
      input.get(chunk, 0, count);
      output.write(chunk, 0, count);
    }
  }

  String computeDigest() {
    MessageDigest digest = Hashes.createSha256();
    digest.update(weights.sliceRange(0, manifest.frontSizeBytes));
    return Hex.toHexString(digest.digest());
  }

  /** Applies the next acks of the log, at least one and MAX_BATCH_STEP_COUNT at most. */
  void replayBatch() throws IOException {
    float[] coefficients = new float[MAX_BATCH_STEP_COUNT];
    ByteBuffer streams = scratch.sliceRange(0, MAX_BATCH_STEP_COUNT * streamSizeBytes);
    int count = 0;
    do {
      // The interval of the decay is a multiple of the batch size.
      int index = getStepCount();
      coefficients[count] = rule.takeCoefficient(log.getScalar(index));
      if (coefficients[count] != 0) {
        streams.put(Hashes.generateDirection(log.getSeed(index), manifest.signCount));
        count++;
      }
    } while (getStepCount() < log.getStepCount() && getStepCount() % MAX_BATCH_STEP_COUNT != 0);
    for (Manifest.Tensor tensor : manifest.tensors) {
      int rowCount = tensor.shape.length == 1 ? 0 : (int) tensor.shape[0];
      int columnCount = (int) tensor.shape[tensor.shape.length - 1];
      addUpdates(
        getTensor(tensor),
        rowCount,
        columnCount,
        tensor.signOffset,
        count,
        coefficients,
        streams,
        streamSizeBytes
      );
    }
    if (rule.isDecayDue()) {
      for (Manifest.Tensor tensor : manifest.tensors) {
        decayTensor(tensor);
      }
    }
  }

  private void decayTensor(Manifest.Tensor tensor) throws IOException {
    for (int offset = 0, count; offset < tensor.sizeBytes; offset += count) {
      count = Math.min(CHUNK_SIZE_BYTES, tensor.sizeBytes - offset);
      ByteBuffer base = scratch.sliceRange(0, count);
      baseWeights.readTensor(tensor, offset, base);
      decayWeights(weights.sliceRange(tensor.offsetBytes + offset, count), base, rule.getDecayFactor());
    }
  }

  private static native void addUpdates(
    ByteBuffer weights,
    int rowCount,
    int columnCount,
    int signOffset,
    int stepCount,
    float[] coefficients,
    ByteBuffer streams,
    int streamSizeBytes
  ) throws IOException;

  private static native void decayWeights(ByteBuffer weights, ByteBuffer baseWeights, float factor);
}
