package org.splittune.client;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

/** Little-endian encodings. */
final class Bytes {

  private Bytes() {}

  static ByteBuffer allocateBuffer(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  static ByteBuffer wrapArray(byte[] content) {
    return ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns a view with its own position. */
  static ByteBuffer sliceBuffer(ByteBuffer buffer, int offset, int sizeBytes) {
    ByteBuffer view = buffer.duplicate();
    ((Buffer) view)
      .clear()
      .position(offset)
      .limit(offset + sizeBytes); // Android 10 lacks ByteBuffer's overrides.
    return view.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  static byte[] encodeLongs(long... values) {
    ByteBuffer buffer = allocateBuffer(8 * values.length);
    buffer.asLongBuffer().put(values);
    return buffer.array();
  }

  static long[] decodeLongs(byte[] content) {
    long[] values = new long[content.length / 8];
    wrapArray(content).asLongBuffer().get(values);
    return values;
  }

  static byte[] encodeInt(int value) {
    return allocateBuffer(4).putInt(value).array();
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String decodeText(byte[] content) {
    return new String(content, StandardCharsets.UTF_8);
  }

  static int computeChecksum(byte[] content, int offset, int sizeBytes) {
    CRC32 checksum = new CRC32();
    checksum.update(content, offset, sizeBytes);
    return (int) checksum.getValue();
  }
}
