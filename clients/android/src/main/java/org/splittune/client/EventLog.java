package org.splittune.client;

import com.google.gson.JsonObject;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;

/** The JSON Lines file that `splittune verify` reads. A row is written before the action that it explains. */
final class EventLog implements Closeable {

  int sequence; // Of the step in progress.
  double dueTime;
  private final Identity identity;
  private final RandomAccessFile file; // Null disables the log.
  private long sizeBytes; // Of the complete rows.
  private String requestName = "";
  private String url = "";
  private double sentTime;

  EventLog(File path, Identity identity) throws IOException {
    this.identity = identity;
    if (path == null) {
      file = null;
      return;
    }
    DurableFiles.createDirectory(path.toPath().toAbsolutePath().getParent());
    file = new RandomAccessFile(path, "rw");
    for (sizeBytes = file.length(); sizeBytes > 0; sizeBytes--) {
      file.seek(sizeBytes - 1);
      if (file.read() == '\n') {
        break;
      }
    }
  }

  boolean isEnabled() {
    return file != null;
  }

  void startRequest(String name, String serverUrl) {
    requestName = name;
    url = serverUrl;
    sentTime = Clock.getUnixSeconds();
  }

  /** Records an event with the description of the latest request. */
  void recordResponse(String event, Object... keysAndValues) throws IOException {
    Object[] request = { "request", requestName, "url", url, "due_time", dueTime, "sent_time", sentTime };
    recordEvent(event, sequence, Stream.concat(Stream.of(request), Stream.of(keysAndValues)).toArray());
  }

  /** step is null for the ack of an upload that this process has not sent. */
  void recordAck(Message ack, Packer.Step step) throws IOException {
    List<Object> fields = new ArrayList<>();
    Collections.addAll(
      fields,
      "scalar",
      ack.getDouble("scalar"),
      "payload_hash",
      Hex.toHexString(ack.getBytes("payload_hash"))
    );
    for (String key : new String[] { "step_number", "seed", "scored_version", "staleness" }) {
      Collections.addAll(fields, key, ack.getLong(key));
    }
    if (step == null) {
      recordEvent("restore", ack.getLong("sequence"), fields.toArray());
    } else {
      Collections.addAll(fields, "token_count", step.tokenCount);
      sequence = (int) ack.getLong("sequence");
      recordResponse("ack", fields.toArray());
    }
  }

  void recordEvent(String event, long eventSequence, Object... keysAndValues) throws IOException {
    if (file == null) {
      return;
    }
    JsonObject row = new JsonObject();
    row.addProperty("event", event);
    row.addProperty("device_id", identity.getDeviceId());
    row.addProperty("sequence", eventSequence);
    row.addProperty("time", Clock.getUnixSeconds());
    for (int index = 0; index < keysAndValues.length; index += 2) {
      if (keysAndValues[index + 1] instanceof Number) {
        row.addProperty((String) keysAndValues[index], (Number) keysAndValues[index + 1]);
      } else {
        row.addProperty((String) keysAndValues[index], (String) keysAndValues[index + 1]);
      }
    }
    byte[] content = Bytes.encodeText(row + "\n");
    if (file.length() > sizeBytes) {
      // A power loss or a full disk left an incomplete row.
      file.setLength(sizeBytes);
    }
    file.seek(sizeBytes);
    file.write(content);
    sizeBytes += content.length;
  }

  void syncRows() throws IOException {
    if (file != null) {
      file.getFD().sync();
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
