package org.splittune.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A memory mapping. On Android, even a direct ByteBuffer counts against the heap's limit, which a front
 * exceeds.
 */
final class NativeMemory implements Closeable {

  private final boolean isFile;
  private ByteBuffer buffer; // Null once it is closed.

  /** Maps zeros, which take memory only once they are used. */
  NativeMemory(long sizeBytes) throws IOException {
    loadLibrary();
    isFile = false;
    buffer = mapZeros(checkSize(sizeBytes));
  }

  /** Maps a file for reading. The system may evict its pages. */
  NativeMemory(Path path) throws IOException {
    loadLibrary();
    isFile = true;
    buffer = mapFile(path.toString(), checkSize(Files.size(path)));
  }

  static void loadLibrary() {
    System.loadLibrary("splittune");
  }

  static int checkSize(long sizeBytes) throws SplittuneException {
    if (sizeBytes > Integer.MAX_VALUE) {
      throw new SplittuneException(
        "unsupported",
        "the front needs a buffer of " + sizeBytes + " bytes; the limit is 2 GiB"
      );
    }
    return (int) sizeBytes;
  }

  /** The view is invalid after close. */
  ByteBuffer sliceRange(int offset, int sizeBytes) {
    return Bytes.sliceBuffer(buffer, offset, sizeBytes);
  }

  /** Takes a file's pages out of this process's resident memory. Any thread may read them meanwhile. */
  synchronized void releaseFilePages() {
    if (isFile && buffer != null) {
      releasePages(buffer);
    }
  }

  @Override
  public synchronized void close() {
    if (buffer != null) {
      unmapBuffer(buffer);
      buffer = null;
    }
  }

  private static native ByteBuffer mapZeros(int sizeBytes) throws IOException;

  private static native ByteBuffer mapFile(String path, int sizeBytes) throws IOException;

  private static native void releasePages(ByteBuffer buffer);

  private static native void unmapBuffer(ByteBuffer buffer);
}
