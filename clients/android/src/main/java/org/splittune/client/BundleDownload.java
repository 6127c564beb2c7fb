package org.splittune.client;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Downloads a job's files, each under its SHA-256 as its name, so that jobs share them. A short file is
 * resumed. CheckedFile verifies each before its use.
 */
final class BundleDownload {

  private static final List<String> FILE_NAMES = Arrays.asList(
    "bundle.json",
    "tokenizer.json",
    "front.onnx",
    "front.safetensors",
    "embedding.npy"
  );
  private static final int RANGE_SIZE_BYTES = 1 << 20; // A broken connection repeats one range.

  final String jobId;
  final Map<String, Path> paths = new LinkedHashMap<>(); // By name.
  private final Map<String, Long> sizes = new HashMap<>();
  private final Path directory;

  BundleDownload(Message job, Path directory) throws IOException {
    this.directory = DurableFiles.createDirectory(directory);
    jobId = job.getString("job_id");
    for (Message file : job.getMessages("bundle_files")) {
      if (FILE_NAMES.contains(file.getString("name")) && file.getString("sha256").matches("[0-9a-f]{64}")) {
        paths.put(file.getString("name"), directory.resolve(file.getString("sha256")));
        sizes.put(file.getString("name"), file.getLong("size_bytes"));
      }
    }
    if (paths.size() < FILE_NAMES.size()) {
      throw new SplittuneException(
        "invalid_message",
        "the job lists the files " + paths.keySet() + "; expected " + FILE_NAMES
      );
    }
  }

  void deleteOtherFiles() throws IOException {
    try (
      DirectoryStream<Path> entries = Files.newDirectoryStream(directory, path -> !paths.containsValue(path))
    ) {
      for (Path path : entries) {
        Files.delete(path);
      }
    }
  }

  long countMissingBytes() {
    return FILE_NAMES.stream()
      .mapToLong(name -> Math.max(0, sizes.get(name) - paths.get(name).toFile().length()))
      .sum();
  }

  /** Returns false if no range was missing. */
  boolean downloadRange(PoolClient client) throws IOException {
    for (String name : FILE_NAMES) {
      File file = paths.get(name).toFile();
      if (file.length() < sizes.get(name)) {
        byte[] content = client.readRange(
          name,
          file.length(),
          Math.min(file.length() + RANGE_SIZE_BYTES, sizes.get(name))
        );
        try (OutputStream output = new FileOutputStream(file, true)) {
          output.write(content);
        }
        return true;
      }
    }
    return false;
  }
}
