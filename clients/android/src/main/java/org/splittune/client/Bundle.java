package org.splittune.client;

import com.google.gson.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.splittune.client.tokenizer.Tokenizer;

/** The opened files of a job's bundle. */
final class Bundle {

  final Manifest manifest;
  final Tokenizer tokenizer;
  final BaseWeights baseWeights;
  final Graph graph;
  final String replayKey; // Identifies the files on which a replay depends.

  /** paths has the downloaded file of each name. */
  Bundle(Map<String, Path> paths, Resources resources) throws IOException {
    Map<String, CheckedFile> files = new HashMap<>();
    for (Map.Entry<String, Path> entry : paths.entrySet()) {
      files.put(entry.getKey(), new CheckedFile(entry.getValue(), resources));
    }
    manifest = new Manifest(JsonParser.parseReader(openText(files.get("bundle.json"))).getAsJsonObject());
    try {
      tokenizer = new Tokenizer(openText(files.get("tokenizer.json")));
    } catch (UnsupportedOperationException error) {
      throw new SplittuneException(
        "unsupported",
        "this client does not support the job's tokenizer, which has " + error.getMessage()
      );
    }
    baseWeights = new BaseWeights(files.get("front.safetensors"), resources);
    Embedding embedding = new Embedding(files.get("embedding.npy"), manifest.hiddenSize);
    graph = new Graph(files.get("front.onnx"), manifest, embedding, resources);
    replayKey = paths.get("bundle.json").getFileName() + " " + paths.get("front.safetensors").getFileName();
  }

  private static InputStreamReader openText(CheckedFile file) throws IOException {
    return new InputStreamReader(
      new ByteArrayInputStream(file.readBytes(0, file.sizeBytes)),
      StandardCharsets.UTF_8
    );
  }
}
