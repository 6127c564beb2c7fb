package org.splittune.client;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The tensors of front.safetensors. */
final class BaseWeights {

  private final CheckedFile file;
  private final JsonObject header;
  private final long dataOffset;
  private final NativeMemory mapping;

  BaseWeights(CheckedFile file, Resources resources) throws IOException {
    this.file = file;
    long headerSizeBytes = Bytes.wrapArray(file.readBytes(0, Long.BYTES)).getLong();
    header = JsonParser.parseString(
      Bytes.decodeText(file.readBytes(Long.BYTES, headerSizeBytes))
    ).getAsJsonObject();
    dataOffset = Long.BYTES + headerSizeBytes;
    mapping = resources.add(new NativeMemory(file.path));
  }

  /** Fills output with verified bytes of tensor, from offsetBytes on. */
  void readTensor(Manifest.Tensor tensor, int offsetBytes, ByteBuffer output) throws IOException {
    file.readRange(getOffset(tensor) + offsetBytes, output);
  }

  /**
   * Returns a view that is not verified again. It serves as the graph's input, and never changes the front.
   */
  ByteBuffer mapTensor(Manifest.Tensor tensor) {
    return mapping.sliceRange((int) getOffset(tensor), tensor.sizeBytes);
  }

  private long getOffset(Manifest.Tensor tensor) {
    return dataOffset + header.getAsJsonObject(tensor.name).getAsJsonArray("data_offsets").get(0).getAsLong();
  }
}
