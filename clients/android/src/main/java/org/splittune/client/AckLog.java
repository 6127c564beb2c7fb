package org.splittune.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The device's durable acks in one job. It drops all from the first damaged one on, since the pool has them
 * too.
 */
final class AckLog {

  static final String FILE_NAME = "acks.log";
  private static final String FORMAT = "android-acks-1";

  final PassCounts passCounts;
  private final FrameFile file;
  private long[] seeds = new long[1];
  private float[] scalars = new float[1];
  private int stepCount;
  private byte[] chainHash = new byte[Hashes.HASH_SIZE_BYTES];
  private boolean hasHeader;

  AckLog(Path directory, Manifest manifest, String deviceId) throws IOException {
    passCounts = new PassCounts((long) manifest.getSetting("max_passes_per_note"));
    file = new FrameFile(directory.resolve(FILE_NAME));
    file.readFrames(body -> {
      if (hasHeader) {
        addRecord(body);
      } else {
        file.checkHeader(body, "format", FORMAT);
        file.checkHeader(body, "job_id", manifest.jobId);
        file.checkHeader(body, "device_id", deviceId);
        hasHeader = true;
      }
    });
    if (!hasHeader) {
      file.replaceFrames(
        Stream.of(Message.of("format", FORMAT, "job_id", manifest.jobId, "device_id", deviceId))
      );
    }
  }

  /** noteKeys are unmasked. */
  static Message createRecord(long seed, float scalar, byte[] noteKeys) {
    return Message.of("seed", seed, "scalar", scalar, "keys", noteKeys);
  }

  void appendRecords(List<Message> records) throws IOException {
    file.appendFrames(records);
    for (Message record : records) {
      addRecord(record);
    }
  }

  int getStepCount() {
    return stepCount;
  }

  /** index is the sequence minus 1. */
  long getSeed(int index) {
    return seeds[index];
  }

  float getScalar(int index) {
    return scalars[index];
  }

  /** Returns the chain hash of the first count acks. */
  byte[] computeChainHash(int count) {
    if (count == stepCount) {
      return chainHash;
    }
    byte[] hash = new byte[Hashes.HASH_SIZE_BYTES];
    for (int index = 0; index < count; index++) {
      hash = Hashes.extendChain(hash, seeds[index], scalars[index]);
    }
    return hash;
  }

  private void addRecord(Message record) throws SplittuneException {
    if (stepCount == seeds.length) {
      seeds = Arrays.copyOf(seeds, 2 * stepCount);
      scalars = Arrays.copyOf(scalars, 2 * stepCount);
    }
    seeds[stepCount] = record.getLong("seed");
    scalars[stepCount] = (float) record.getDouble("scalar");
    chainHash = Hashes.extendChain(chainHash, seeds[stepCount], scalars[stepCount]);
    stepCount++;
    for (long key : Bytes.decodeLongs(record.getBytes("keys"))) {
      passCounts.addKey(key);
    }
  }
}
