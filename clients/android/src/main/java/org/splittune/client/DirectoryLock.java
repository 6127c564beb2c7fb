package org.splittune.client;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Creates a data directory, and keeps other devices out of it. */
final class DirectoryLock implements Closeable {

  // Closing any descriptor of a file releases the process's lock on it, so a second device must not open the
  // file.
  private static final Set<Path> LOCKED_PATHS = Collections.synchronizedSet(new HashSet<>());

  final Path path;
  private final Resources resources = new Resources();

  DirectoryLock(File directory) throws IOException {
    boolean isNew = !directory.exists();
    path = DurableFiles.createDirectory(directory.toPath().toAbsolutePath()).toRealPath();
    if (isNew) {
      // It holds the credential and the notes.
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }
    boolean isLocked = false;
    try {
      if (LOCKED_PATHS.add(path)) {
        resources.add(() -> LOCKED_PATHS.remove(path));
        isLocked =
          resources
            .add(new RandomAccessFile(path.resolve("lock").toFile(), "rw"))
            .getChannel()
            .tryLock() != null;
      }
    } finally {
      if (!isLocked) {
        close();
      }
    }
    if (!isLocked) {
      throw new SplittuneException("invalid_directory", path + " is in use by another device");
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
