package org.splittune.client;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.List;
import java.util.concurrent.Future;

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
   * Like Graph.computePasses, on a view of the file that is not verified again. The graph reads one tensor
   * after another, so only the last few stay resident beside the front (journal/2063).
   */
  FloatBuffer computePasses(Graph graph, List<int[]> notes, long seed, double epsilon) throws IOException {
    Future<?> release = Watchdog.repeatTask(mapping::releaseFilePages);
    try {
      return graph.computePasses(this::mapTensor, notes, seed, epsilon);
    } finally {
      release.cancel(false);
      mapping.releaseFilePages();
    }
  }

  private ByteBuffer mapTensor(Manifest.Tensor tensor) {
    return mapping.sliceRange((int) getOffset(tensor), tensor.sizeBytes);
  }

  private long getOffset(Manifest.Tensor tensor) {
    return dataOffset + header.getAsJsonObject(tensor.name).getAsJsonArray("data_offsets").get(0).getAsLong();
  }
}
