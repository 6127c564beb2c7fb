package org.splittune.client;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The encodings of a step's passes (docs/protocol.md). */
@SuppressWarnings("strictfp")
final strictfp class Encodings {

  static final String FLOAT16 = "float16";
  static final String INT14_10 = "int14_10";
  private static final int BLOCK_LENGTH = 16;
  private static final int INVALID_SCALE_INDEX = 255;

  private Encodings() {}

  /** Returns the fields `plus` and `minus` of passes, which is [2, tokenCount, hiddenSize]. */
  static byte[][] encodePasses(float[] passes, int hiddenSize, String encoding) {
    float[] plus = Arrays.copyOf(passes, passes.length / 2);
    float[] minus = Arrays.copyOfRange(passes, plus.length, passes.length);
    if (encoding.equals(FLOAT16)) {
      return new byte[][] { encodeHalves(plus), encodeHalves(minus) };
    }
    for (int index = 0; index < plus.length; index++) {
      minus[index] -= plus[index];
    }
    return new byte[][] { encodeRows(plus, hiddenSize, 14), encodeRows(minus, hiddenSize, 10) };
  }

  static float decodeHalf(short half) {
    int exponent = (half >> 10) & 0x1F;
    int fraction = half & 0x3FF;
    float magnitude =
      exponent == 0
        ? fraction * 0x1p-24f
        : Float.intBitsToFloat(((exponent == 0x1F ? 0xFF : exponent + 112) << 23) | (fraction << 13));
    return half < 0 ? -magnitude : magnitude;
  }

  private static byte[] encodeHalves(float[] values) {
    ByteBuffer output = Bytes.allocateBuffer(2 * values.length);
    for (float value : values) {
      int exponent = Math.max(Math.getExponent(value), -14); // Subnormal halves have the spacing of -14.
      int significand = (int) Math.rint(Math.scalb(Math.abs(value), 10 - exponent));
      // A carry raises the exponent.
      int magnitude = exponent > 15 ? 0x7C00 : ((exponent + 14) << 10) + significand;
      output.putShort(
        (short) (((Float.floatToRawIntBits(value) >> 16) & 0x8000)
          | (Float.isNaN(value) ? 0x7E00 : magnitude))
      );
    }
    return output.array();
  }

  private static byte[] encodeRows(float[] values, int hiddenSize, int bitCount) {
    int blockSizeBytes = 1 + 2 * bitCount;
    byte[] output = new byte[(values.length / hiddenSize)
      * ((hiddenSize + BLOCK_LENGTH - 1) / BLOCK_LENGTH)
      * blockSizeBytes];
    int offset = 0;
    for (int row = 0; row < values.length; row += hiddenSize) {
      for (int start = row; start < row + hiddenSize; start += BLOCK_LENGTH, offset += blockSizeBytes) {
        encodeBlock(
          values,
          start,
          Math.min(start + BLOCK_LENGTH, row + hiddenSize),
          bitCount,
          output,
          offset
        );
      }
    }
    return output;
  }

  private static void encodeBlock(
    float[] values,
    int start,
    int end,
    int bitCount,
    byte[] output,
    int offset
  ) {
    int maxBits = 0; // Magnitudes have the order of their bits, in which NaN is last.
    for (int index = start; index < end; index++) {
      maxBits = Math.max(maxBits, Float.floatToRawIntBits(values[index]) & Integer.MAX_VALUE);
    }
    int scaleIndex = findScaleIndex(Float.intBitsToFloat(maxBits), (1 << (bitCount - 1)) - 1);
    output[offset++] = (byte) scaleIndex;
    float scale = getScale(scaleIndex);
    int pendingBits = 0;
    int pendingCount = 0;
    for (int index = start; index < start + BLOCK_LENGTH && scaleIndex != INVALID_SCALE_INDEX; index++) {
      int code = index < end ? (int) Math.rint(values[index] / scale) : 0;
      pendingBits |= (code & ((1 << bitCount) - 1)) << pendingCount;
      for (pendingCount += bitCount; pendingCount >= 8; pendingCount -= 8, pendingBits >>>= 8) {
        output[offset++] = (byte) pendingBits;
      }
    }
  }

  private static int findScaleIndex(float magnitude, int maxCode) {
    int low = 0;
    for (int high = INVALID_SCALE_INDEX; low < high; ) {
      int middle = (low + high) / 2;
      if (magnitude <= getScale(middle) * maxCode) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns (8 + index % 8) * 2^(index / 8 - 27). */
  private static float getScale(int index) {
    return Float.intBitsToFloat((index + 8 * (127 - 24)) << 20);
  }
}
