package org.splittune.client;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.crypto.digests.Blake2bDigest;
import org.bouncycastle.crypto.digests.SHAKEDigest;

/** The hashes, streams and note keys of docs/protocol.md. */
final class Hashes {

  static final int HASH_SIZE_BYTES = 16;
  static final long SEED_COUNT = 1L << 53;

  private Hashes() {}

  static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException error) {
      throw new AssertionError(error);
    }
  }

  static byte[] extendChain(byte[] chainHash, long seed, float scalar) {
    byte[] scalarBytes = Bytes.encodeInt(Float.floatToRawIntBits(scalar));
    return Arrays.copyOf(computeSha256(chainHash, Bytes.encodeLongs(seed), scalarBytes), HASH_SIZE_BYTES);
  }

  static long deriveSeed(String jobId, String deviceId, long sequence) {
    byte[] deviceKey = Arrays.copyOf(computeSha256(Bytes.encodeText(deviceId)), 8);
    byte[] hash = computeSha256(Bytes.encodeText(jobId), deviceKey, Bytes.encodeLongs(sequence));
    return Bytes.wrapArray(hash).getLong() & (SEED_COUNT - 1);
  }

  static byte[] hashPayload(Message payload) throws SplittuneException {
    List<byte[]> fields = new ArrayList<>();
    for (String name : new String[] { "note_lengths", "labels", "plus", "minus" }) {
      fields.add(payload.getBytes(name));
    }
    boolean hasKeys = payload.getBytes("note_keys").length > 0;
    if (hasKeys || !payload.getString("encoding").equals(Encodings.FLOAT16)) {
      fields.add(Bytes.encodeText(payload.getString("encoding")));
    }
    if (hasKeys) {
      fields.add(payload.getBytes("note_keys"));
    }
    MessageDigest digest = createSha256();
    for (byte[] field : fields) {
      digest.update(Bytes.encodeInt(field.length));
      digest.update(field);
    }
    return Arrays.copyOf(digest.digest(), HASH_SIZE_BYTES);
  }

  static byte[] generateDirection(long seed, int signCount) {
    return computeShake128(
      (signCount + 7) / 8,
      Bytes.encodeText("splittune direction 1"),
      Bytes.encodeLongs(seed)
    );
  }

  static long deriveTextKey(String text, String noteId) {
    return computeBlake2b(Bytes.encodeText(text), new byte[] { (byte) 0xFF }, Bytes.encodeText(noteId));
  }

  /** Ids are unique, so the occurrence is 1. */
  static long deriveSegmentKey(long textKey, int segmentIndex) {
    return computeBlake2b(Bytes.encodeLongs(textKey, 1, segmentIndex));
  }

  /** Masking twice restores the keys. */
  static byte[] maskNoteKeys(byte[] keys, byte[] noteSecret, long seed) {
    byte[] result = computeShake128(
      keys.length,
      Bytes.encodeText("splittune note keys 1"),
      noteSecret,
      Bytes.encodeLongs(seed)
    );
    for (int index = 0; index < keys.length; index++) {
      result[index] ^= keys[index];
    }
    return result;
  }

  private static byte[] computeSha256(byte[]... parts) {
    MessageDigest digest = createSha256();
    for (byte[] part : parts) {
      digest.update(part);
    }
    return digest.digest();
  }

  private static long computeBlake2b(byte[]... parts) {
    Blake2bDigest digest = new Blake2bDigest(null, 8, null, null);
    for (byte[] part : parts) {
      digest.update(part, 0, part.length);
    }
    byte[] result = new byte[8];
    digest.doFinal(result, 0);
    return Bytes.wrapArray(result).getLong();
  }

  private static byte[] computeShake128(int sizeBytes, byte[]... parts) {
    SHAKEDigest digest = new SHAKEDigest(128);
    for (byte[] part : parts) {
      digest.update(part, 0, part.length);
    }
    byte[] result = new byte[sizeBytes];
    digest.doFinal(result, 0, sizeBytes);
    return result;
  }
}
