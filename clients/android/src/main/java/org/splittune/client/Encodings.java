package org.splittune.client;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;

/** The encodings of a step's passes (docs/protocol.md). */
@SuppressWarnings("strictfp")
final strictfp class Encodings {

  static final String FLOAT16 = "float16";
  static final String INT14_10 = "int14_10";
  private static final int BLOCK_LENGTH = 16;
  private static final int PLUS_BIT_COUNT = 14;
  private static final int DIFFERENCE_BIT_COUNT = 10;
  private static final int INVALID_SCALE_INDEX = 255;

  private Encodings() {}

  /** Returns the fields `plus` and `minus` of passes, which is [2, tokenCount, hiddenSize]. */
  static byte[][] encodePasses(FloatBuffer passes, int hiddenSize, String encoding) {
    int passLength = passes.capacity() / 2;
    int tokenCount = passLength / hiddenSize;
    int blockCount = tokenCount * ((hiddenSize + BLOCK_LENGTH - 1) / BLOCK_LENGTH);
    boolean isFloat16 = encoding.equals(FLOAT16);
    ByteBuffer plus = Bytes.allocateBuffer(
      isFloat16 ? 2 * passLength : blockCount * (1 + 2 * PLUS_BIT_COUNT)
    );
    ByteBuffer minus = Bytes.allocateBuffer(
      isFloat16 ? 2 * passLength : blockCount * (1 + 2 * DIFFERENCE_BIT_COUNT)
    );
    FloatBuffer minusPass = passes.duplicate();
    ((Buffer) minusPass).position(passLength);
    float[] plusRow = new float[hiddenSize];
    float[] minusRow = new float[hiddenSize];
    for (int token = 0; token < tokenCount; token++) {
      passes.get(plusRow);
      minusPass.get(minusRow);
      if (isFloat16) {
        encodeHalves(plusRow, plus);
        encodeHalves(minusRow, minus);
        continue;
      }
      for (int index = 0; index < hiddenSize; index++) {
        minusRow[index] -= plusRow[index];
      }
      for (int start = 0; start < hiddenSize; start += BLOCK_LENGTH) {
        encodeBlock(plusRow, start, PLUS_BIT_COUNT, plus);
        encodeBlock(minusRow, start, DIFFERENCE_BIT_COUNT, minus);
      }
    }
    return new byte[][] { plus.array(), minus.array() };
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

  private static void encodeHalves(float[] values, ByteBuffer output) {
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
  }

  private static void encodeBlock(float[] values, int start, int bitCount, ByteBuffer output) {
    int end = Math.min(start + BLOCK_LENGTH, values.length);
    int maxBits = 0; // Magnitudes have the order of their bits, in which NaN is last.
    for (int index = start; index < end; index++) {
      maxBits = Math.max(maxBits, Float.floatToRawIntBits(values[index]) & Integer.MAX_VALUE);
    }
    int scaleIndex = findScaleIndex(Float.intBitsToFloat(maxBits), (1 << (bitCount - 1)) - 1);
    output.put((byte) scaleIndex);
    float scale = getScale(scaleIndex);
    int pendingBits = 0;
    int pendingCount = 0;
    for (int index = start; index < start + BLOCK_LENGTH; index++) {
      int code = index < end ? (int) Math.rint(values[index] / scale) : 0;
      pendingBits |= (code & ((1 << bitCount) - 1)) << pendingCount;
      for (pendingCount += bitCount; pendingCount >= 8; pendingCount -= 8, pendingBits >>>= 8) {
        output.put((byte) pendingBits);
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
