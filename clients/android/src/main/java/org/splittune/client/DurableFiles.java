package org.splittune.client;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations that survive a power loss once they return. */
final class DurableFiles {

  interface Writer {
    void writeContent(OutputStream output) throws IOException;
  }

  private DurableFiles() {}

  /** Leaves either the old content or the new. */
  static void replaceFile(Path path, Writer writer) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    try (FileOutputStream file = new FileOutputStream(temporaryPath.toFile())) {
      OutputStream output = new BufferedOutputStream(file);
      writer.writeContent(output);
      output.flush();
      file.getFD().sync();
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
    syncDirectory(path.getParent());
  }

  static void deleteFile(Path path) throws IOException {
    Files.deleteIfExists(path);
    syncDirectory(path.getParent());
  }

  static Path createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Files.createDirectories(createDirectory(path.getParent()).resolve(path.getFileName()));
      syncDirectory(path.getParent());
    }
    return path;
  }

  private static void syncDirectory(Path path) throws IOException {
    boolean wasInterrupted = Thread.interrupted(); // A pending interrupt would close the channel.
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
