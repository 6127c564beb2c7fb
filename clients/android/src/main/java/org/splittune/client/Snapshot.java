package org.splittune.client;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.logging.Logger;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.bouncycastle.util.encoders.Hex;

/** A copy of the front on disk, which shortens the replay at a start. The ack log alone defines the front. */
final class Snapshot {

  static final String FILE_NAME = "snapshot";
  private static final int FORMAT_VERSION = 1;
  private static final int INTERVAL_STEPS = 2048;
  private static final double REPLAY_INTERVAL_SECONDS = 60; // A long replay that is killed loses this much.
  private static final Logger LOGGER = Logger.getLogger("splittune");

  private final Path path;
  private final String replayKey;
  private final Front front;
  private final AckLog log;
  private int savedStepCount;
  private double savedTime = Clock.getMonotonicSeconds();

  Snapshot(Path directory, String replayKey, Front front, AckLog log) {
    path = directory.resolve(FILE_NAME);
    this.replayKey = replayKey;
    this.front = front;
    this.log = log;
  }

  /** Loads the snapshot if it is intact and covers a prefix of the log, and otherwise the base weights. */
  void loadFront() throws IOException {
    if (Files.exists(path)) {
      CRC32 checksum = new CRC32();
      try (
        DataInputStream input = new DataInputStream(
          new CheckedInputStream(new FileInputStream(path.toFile()), checksum)
        )
      ) {
        int stepCount = input.readInt();
        if (
          stepCount >= 0
          && stepCount <= log.getStepCount()
          && input.readUTF().equals(describeContent(stepCount))
        ) {
          front.loadWeights(input, stepCount);
          if (checksum.getValue() == input.readLong()) {
            savedStepCount = stepCount;
            return;
          }
        }
        LOGGER.warning("Ignoring " + path + ", which is damaged or does not match the ack log");
      } catch (IOException error) {
        LOGGER.warning("Ignoring " + path + ": " + error);
      }
    }
    front.loadBase();
  }

  /** Returns whether a snapshot was due. A failure to write it only lengthens the next replay. */
  boolean saveIfDue() {
    int stepCount = front.getStepCount();
    boolean isReplaying = stepCount < log.getStepCount();
    if (
      stepCount - savedStepCount < INTERVAL_STEPS
      || (isReplaying && Clock.getMonotonicSeconds() - savedTime < REPLAY_INTERVAL_SECONDS)
    ) {
      return false;
    }
    try {
      DurableFiles.replaceFile(path, file -> {
        CRC32 checksum = new CRC32();
        DataOutputStream output = new DataOutputStream(new CheckedOutputStream(file, checksum));
        output.writeInt(stepCount);
        output.writeUTF(describeContent(stepCount));
        front.writeWeights(output);
        output.writeLong(checksum.getValue());
      });
    } catch (IOException error) {
      LOGGER.warning("Cannot save " + path + ": " + error);
    }
    savedStepCount = stepCount;
    savedTime = Clock.getMonotonicSeconds();
    return true;
  }

  private String describeContent(int stepCount) {
    return FORMAT_VERSION + " " + replayKey + " " + Hex.toHexString(log.computeChainHash(stepCount));
  }
}
