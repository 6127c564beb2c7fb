package org.splittune.client;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The content of bundle.json. */
final class Manifest {

  static final class Tensor {

    String name;
    long[] shape;
    int offsetBytes; // Among all tensors, in manifest order.
    int sizeBytes;
    int signOffset;
  }

  final String jobId;
  final String baseDigest;
  final int hiddenSize;
  final int vocabularySize;
  final int startOfTextId;
  final int endOfTextId;
  final List<Tensor> tensors = new ArrayList<>();
  final int frontSizeBytes;
  final int signCount;
  final int maxStepTokens;
  private final JsonObject settings;

  Manifest(JsonObject content) throws SplittuneException {
    int formatVersion = content.get("format_version").getAsInt();
    if (formatVersion != 1 && formatVersion != 2) {
      throw new SplittuneException(
        "unsupported",
        "bundle.json has format_version=" + formatVersion + "; expected 1 or 2"
      );
    }
    jobId = content.get("job_id").getAsString();
    baseDigest = content.get("base_digest").getAsString();
    hiddenSize = content.get("hidden_size").getAsInt();
    vocabularySize = content.get("vocabulary_size").getAsInt();
    endOfTextId = content.get("end_of_text_id").getAsInt();
    startOfTextId = content.has("start_of_text_id")
      ? content.get("start_of_text_id").getAsInt()
      : endOfTextId;
    settings = content.getAsJsonObject("device");
    maxStepTokens = settings.get("max_step_tokens").getAsInt();
    int offsetBytes = 0;
    int signOffset = 0;
    for (JsonElement element : content.getAsJsonArray("tensors")) {
      Tensor tensor = new Tensor();
      tensor.name = element.getAsJsonObject().get("name").getAsString();
      tensor.shape = new Gson().fromJson(element.getAsJsonObject().get("shape"), long[].class);
      long sizeBytes = Arrays.stream(tensor.shape).reduce(Float.BYTES, (product, length) -> product * length);
      tensor.offsetBytes = offsetBytes;
      tensor.sizeBytes = NativeMemory.checkSize(sizeBytes);
      tensor.signOffset = signOffset;
      tensors.add(tensor);
      offsetBytes = NativeMemory.checkSize(offsetBytes + sizeBytes);
      signOffset += (int) Arrays.stream(tensor.shape).sum();
    }
    frontSizeBytes = offsetBytes;
    signCount = signOffset;
  }

  /** Returns a value of `device`. */
  double getSetting(String name) {
    return settings.get(name).getAsDouble();
  }
}
