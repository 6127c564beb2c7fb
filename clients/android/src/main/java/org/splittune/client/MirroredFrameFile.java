package org.splittune.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.logging.Logger;
import java.util.stream.Stream;

/**
 * A FrameFile with a copy, for data that the pool lacks. In one file, a damaged end looks like an interrupted
 * append.
 *
 * <p>Invariant: the copy is missing, or is a prefix of what was durable in the primary file.
 */
final class MirroredFrameFile {

  private static final Logger LOGGER = Logger.getLogger("splittune");

  private final Path path;
  private final Path copyPath;
  private final FrameFile file;
  private FrameFile copy; // Null after a failed write, until the next replacement.

  MirroredFrameFile(Path path, Path copyPath) {
    this.path = path;
    this.copyPath = copyPath;
    file = new FrameFile(path);
  }

  /** Repairs either file from the other, and visits the frames. Call it first. */
  void readFrames(FrameFile.Visitor visitor) throws IOException {
    copy = new FrameFile(copyPath);
    long intactSizeBytes = file.scanFrames();
    long intactCopySizeBytes = copy.scanFrames();
    long sizeBytes = Math.max(intactSizeBytes, intactCopySizeBytes);
    if (copyPath.toFile().length() > sizeBytes || file.hasFrameAfter(sizeBytes)) {
      throw new SplittuneException(
        "invalid_directory",
        path + " and " + copyPath + " are damaged at offset=" + sizeBytes + "; delete both to start again"
      );
    }
    if (intactSizeBytes < sizeBytes) {
      LOGGER.warning("Restoring the damaged " + path + " from " + copyPath);
      Files.move(copyPath, path, StandardCopyOption.ATOMIC_MOVE);
    }
    file.readFrames(visitor);
    if (intactSizeBytes != intactCopySizeBytes) {
      createCopy();
    }
  }

  /** The frames are durable on return. */
  void appendFrames(List<Message> bodies) throws IOException {
    file.appendFrames(bodies);
    if (copy != null) {
      try {
        copy.appendFrames(bodies);
      } catch (IOException error) {
        abandonCopy(error);
      }
    }
  }

  /** Replaces all frames atomically. On a full disk, it uses the space of the copy. */
  void replaceFrames(Stream<Message> bodies) throws IOException {
    copy = null;
    DurableFiles.deleteFile(copyPath);
    file.replaceFrames(bodies);
    createCopy();
  }

  void checkHeader(Message header, String key, String expected) throws SplittuneException {
    file.checkHeader(header, key, expected);
  }

  private void createCopy() {
    try {
      FrameFile newCopy = new FrameFile(copyPath);
      newCopy.replaceFrames(file);
      copy = newCopy;
    } catch (IOException error) {
      abandonCopy(error);
    }
  }

  /** The change is already durable in the primary file, so its caller must not see a failure. */
  private void abandonCopy(IOException error) {
    copy = null;
    LOGGER.warning("Cannot write " + copyPath + ", which the next start repeats: " + error);
  }
}
