package org.splittune.client;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import org.bouncycastle.util.encoders.Hex;

/**
 * A bundle file. Its SHA-256 is verified when it is opened, and each later read is verified against that
 * content.
 */
final class CheckedFile {

  static final class DamagedException extends IOException {

    private static final long serialVersionUID = 1;
    final transient Path path;

    DamagedException(Path path, String reason) {
      super(path + " is damaged: " + reason);
      this.path = path;
    }
  }

  private static final int BLOCK_SIZE_BYTES = 1 << 14;

  final Path path;
  final long sizeBytes;
  private final RandomAccessFile file;
  private final int[] checksums; // By block.
  private final byte[] block = new byte[BLOCK_SIZE_BYTES];

  /** The name of path is its SHA-256. */
  CheckedFile(Path path, Resources resources) throws IOException {
    this.path = path;
    file = resources.add(new RandomAccessFile(path.toFile(), "r"));
    sizeBytes = file.length();
    checksums = new int[(int) ((sizeBytes + BLOCK_SIZE_BYTES - 1) / BLOCK_SIZE_BYTES)];
    MessageDigest digest = Hashes.createSha256();
    for (int index = 0; index < checksums.length; index++) {
      int count = readBlock(index);
      digest.update(block, 0, count);
      checksums[index] = Bytes.computeChecksum(block, 0, count);
    }
    if (!Hex.toHexString(digest.digest()).equals(path.getFileName().toString())) {
      throw new DamagedException(path, "its SHA-256 differs from its name");
    }
  }

  /** Fills the remainder of output with the bytes from offset on. */
  void readRange(long offset, ByteBuffer output) throws IOException {
    while (output.hasRemaining()) {
      int index = (int) (offset / BLOCK_SIZE_BYTES);
      int start = (int) (offset % BLOCK_SIZE_BYTES);
      int count = offset < sizeBytes ? readBlock(index) : 0;
      if (count == 0 || Bytes.computeChecksum(block, 0, count) != checksums[index]) {
        throw new DamagedException(path, "the block at offset " + offset + " is missing or has changed");
      }
      count = Math.min(count - start, output.remaining());
      output.put(block, start, count);
      offset += count;
    }
  }

  byte[] readBytes(long offset, long count) throws IOException {
    ByteBuffer output = ByteBuffer.allocate((int) count);
    readRange(offset, output);
    return output.array();
  }

  private int readBlock(int index) throws DamagedException {
    long offset = (long) index * BLOCK_SIZE_BYTES;
    int count = (int) Math.min(BLOCK_SIZE_BYTES, sizeBytes - offset);
    try {
      file.seek(offset);
      file.readFully(block, 0, count);
    } catch (IOException error) {
      throw new DamagedException(path, error.toString());
    }
    return count;
  }
}
