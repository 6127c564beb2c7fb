package org.splittune.client;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The pool's acks after those of the log. Pages arrive newest first, and wait on disk: a year's exceed the
 * heap.
 */
final class HistoryDownload {

  private final Path directory;
  private int pageCount;
  private Long cursor;
  private byte[] poolChainHash;

  HistoryDownload(Path directory) throws IOException {
    this.directory = DurableFiles.createDirectory(directory);
    deletePages();
  }

  /** Returns whether the download is complete. */
  boolean downloadPage(PoolClient client, String jobId, int afterSequence, byte[] lastTicket)
    throws IOException {
    Message request = Message.of(
      "job_id",
      jobId,
      "after_sequence",
      afterSequence,
      "cursor",
      cursor,
      "includes_note_keys",
      true,
      "last_ticket",
      lastTicket
    );
    Message page = client.sendMessage("history", request.toBytes(), "history");
    try (OutputStream output = new FileOutputStream(directory.resolve(String.valueOf(pageCount)).toFile())) {
      output.write(page.toBytes());
    }
    poolChainHash = pageCount++ == 0 ? page.getBytes("chain_hash") : poolChainHash;
    cursor = page.hasValue("next_cursor") ? page.getLong("next_cursor") : null;
    return cursor == null;
  }

  int getPageCount() {
    return pageCount;
  }

  /** Index 0 is the oldest page. */
  Message readPage(int index) throws IOException {
    return Message.decodeBytes(Files.readAllBytes(directory.resolve(String.valueOf(pageCount - 1 - index))));
  }

  /** Returns whether the downloaded acks extend chainHash to that of the pool's list. */
  boolean extendsChain(byte[] chainHash) throws IOException {
    for (int index = 0; index < pageCount; index++) {
      for (Message ack : readPage(index).getMessages("acks")) {
        chainHash = Hashes.extendChain(chainHash, ack.getLong("seed"), (float) ack.getDouble("scalar"));
      }
    }
    return Arrays.equals(chainHash, poolChainHash);
  }

  /** The next download starts with the newest page. */
  void deletePages() throws IOException {
    pageCount = 0;
    cursor = null;
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path path : entries) {
        Files.delete(path);
      }
    }
  }
}
