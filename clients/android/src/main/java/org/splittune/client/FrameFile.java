package org.splittune.client;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** An append-only file of frames: a marker, the body's size, its CRC-32, and a MessagePack body. */
final class FrameFile {

  interface Visitor {
    void visitFrame(Message body) throws IOException;
  }

  private static final int MARKER = 0xFF5354FF; // UTF-8 has no byte 0xFF.
  private static final int PREFIX_SIZE_BYTES = 12;

  private final Path path;
  private long sizeBytes; // Of the intact frames. The next append overwrites what follows them.

  FrameFile(Path path) {
    this.path = path;
  }

  /** Returns the size of the frames before the first damaged one. */
  long scanFrames() throws IOException {
    readFrames(null);
    return sizeBytes;
  }

  /** Visits the frames before the first damaged one, unless visitor is null. A missing file has none. */
  void readFrames(Visitor visitor) throws IOException {
    sizeBytes = 0;
    if (!Files.exists(path)) {
      return;
    }
    long fileSizeBytes = Files.size(path);
    try (DataInputStream input = openInput()) {
      while (fileSizeBytes - sizeBytes >= PREFIX_SIZE_BYTES && input.readInt() == MARKER) {
        int bodySizeBytes = input.readInt();
        int checksum = input.readInt();
        if (bodySizeBytes <= 0 || bodySizeBytes > fileSizeBytes - sizeBytes - PREFIX_SIZE_BYTES) {
          return;
        }
        byte[] body = new byte[bodySizeBytes];
        input.readFully(body);
        if (Bytes.computeChecksum(body, 0, bodySizeBytes) != checksum) {
          return;
        }
        if (visitor != null) {
          visitor.visitFrame(Message.decodeBytes(body));
        }
        sizeBytes += PREFIX_SIZE_BYTES + bodySizeBytes;
      }
    }
  }

  /** Returns whether a frame starts after offset, which an interrupted append at offset cannot explain. */
  boolean hasFrameAfter(long offset) throws IOException {
    if (path.toFile().length() <= offset) {
      return false;
    }
    try (DataInputStream input = openInput()) {
      long remainingCount = offset + 1;
      while (remainingCount > 0) {
        remainingCount -= Math.max(1, input.skip(remainingCount));
      }
      int window = 0;
      for (int value = input.read(); value >= 0 && window != MARKER; value = input.read()) {
        window = (window << 8) | value;
      }
      return window == MARKER;
    }
  }

  /** The frames are durable on return. */
  void appendFrames(List<Message> bodies) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (Message body : bodies) {
      writeFrame(body, content);
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (file.length() > sizeBytes) {
        Logger.getLogger("splittune").warning(
          "Dropping the incomplete or damaged end of " + path + ", from offset " + sizeBytes
        );
        file.setLength(sizeBytes);
      }
      file.seek(sizeBytes);
      file.write(content.toByteArray());
      file.getFD().sync();
    }
    sizeBytes += content.size();
  }

  /** Replaces all frames atomically. */
  void replaceFrames(Stream<Message> bodies) throws IOException {
    DurableFiles.replaceFile(path, output -> {
      for (Iterator<Message> iterator = bodies.iterator(); iterator.hasNext(); ) {
        writeFrame(iterator.next(), output);
      }
    });
    sizeBytes = Files.size(path);
  }

  /** Replaces all frames atomically with those of source. */
  void replaceFrames(FrameFile source) throws IOException {
    DurableFiles.replaceFile(path, output -> {
      byte[] chunk = new byte[1 << 16];
      try (DataInputStream input = source.openInput()) {
        for (long offset = 0; offset < source.sizeBytes; offset += chunk.length) {
          int count = (int) Math.min(chunk.length, source.sizeBytes - offset);
          input.readFully(chunk, 0, count);
          output.write(chunk, 0, count);
        }
      }
    });
    sizeBytes = source.sizeBytes;
  }

  /** Throws unless the first frame of a file has expected under key. */
  void checkHeader(Message header, String key, String expected) throws SplittuneException {
    if (!header.getString(key).equals(expected)) {
      throw new SplittuneException(
        "invalid_directory",
        path + " has " + key + "=" + header.getString(key) + "; expected " + expected
      );
    }
  }

  private DataInputStream openInput() throws IOException {
    return new DataInputStream(new BufferedInputStream(new FileInputStream(path.toFile())));
  }

  private static void writeFrame(Message body, OutputStream output) throws IOException {
    byte[] content = body.toBytes();
    int checksum = Bytes.computeChecksum(content, 0, content.length);
    output.write(
      ByteBuffer.allocate(PREFIX_SIZE_BYTES).putInt(MARKER).putInt(content.length).putInt(checksum).array()
    );
    output.write(content);
  }
}
