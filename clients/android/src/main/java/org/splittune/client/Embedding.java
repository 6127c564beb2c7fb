package org.splittune.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the rows of embedding.npy that a step needs. */
final class Embedding {

  private static final int HEADER_OFFSET = 10;

  private final CheckedFile file;
  private final int dataOffset;
  private final String elementType;
  private final int rowSizeBytes;

  Embedding(CheckedFile file, int hiddenSize) throws IOException {
    this.file = file;
    int headerSizeBytes = Bytes.wrapArray(file.readBytes(HEADER_OFFSET - 2, 2)).getChar();
    String header = Bytes.decodeText(file.readBytes(HEADER_OFFSET, headerSizeBytes));
    Matcher matcher = Pattern.compile("'descr': '<(f2|f4|u2)'").matcher(header);
    if (!matcher.find()) {
      throw new SplittuneException("unsupported", "embedding.npy has the header " + header.trim());
    }
    dataOffset = HEADER_OFFSET + headerSizeBytes;
    elementType = matcher.group(1);
    rowSizeBytes = hiddenSize * (elementType.equals("f4") ? 4 : 2);
  }

  /** Appends the row of tokenId to output, as float32 values. */
  void readRow(int tokenId, ByteBuffer output) throws IOException {
    ByteBuffer row = Bytes.wrapArray(
      file.readBytes(dataOffset + (long) tokenId * rowSizeBytes, rowSizeBytes)
    );
    if (elementType.equals("f4")) {
      output.put(row);
    }
    boolean isBfloat16 = elementType.equals("u2");
    while (row.hasRemaining()) {
      short bits = row.getShort();
      output.putFloat(isBfloat16 ? Float.intBitsToFloat(bits << 16) : Encodings.decodeHalf(bits));
    }
  }
}
