package org.splittune.client;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.bouncycastle.util.encoders.Hex;

/** The local state of one job: its bundle, ack log and front. Discard it after an exception. */
final class JobState {

  final Bundle bundle;
  final Manifest manifest;
  final AckLog log;
  final Front front;
  final Packer packer;
  final Path directory;
  final String deviceId;
  private final Snapshot snapshot;
  private final EventLog events;
  private final RandomAccessFile ticketFile;
  private byte[] lastTicket;

  JobState(
    BundleDownload download,
    Path jobsDirectory,
    Identity identity,
    NoteStore store,
    EventLog events,
    Resources resources
  ) throws IOException {
    this.events = events;
    deviceId = identity.getDeviceId();
    bundle = new Bundle(download.paths, resources);
    manifest = bundle.manifest;
    directory = DurableFiles.createDirectory(
      jobsDirectory.resolve("job-" + URLEncoder.encode(manifest.jobId, "UTF-8"))
    );
    try (
      DirectoryStream<Path> others = Files.newDirectoryStream(
        jobsDirectory,
        path -> Files.isDirectory(path) && !path.equals(directory)
      )
    ) {
      for (Path other : others) {
        // Their ack logs stay. A snapshot is large, and can be rebuilt.
        Files.deleteIfExists(other.resolve(Snapshot.FILE_NAME));
      }
    }
    log = new AckLog(directory, manifest, deviceId);
    front = new Front(manifest, bundle.baseWeights, log, resources);
    snapshot = new Snapshot(directory, bundle.replayKey, front, log);
    snapshot.loadFront();
    packer = new Packer(bundle, store, log.passCounts);
    ticketFile = resources.add(new RandomAccessFile(directory.resolve("ticket").toFile(), "rw"));
    lastTicket = Files.readAllBytes(directory.resolve("ticket"));
    events.recordEvent(
      "start",
      log.getStepCount(),
      "format_version",
      1,
      "job_id",
      manifest.jobId,
      "site",
      identity.getSite()
    );
  }

  byte[] getLastTicket() {
    return lastTicket;
  }

  /** Does not sync: the pool ignores a damaged ticket. */
  void storeTicket(byte[] ticket) throws IOException {
    lastTicket = ticket;
    ticketFile.seek(0);
    ticketFile.write(ticket);
    ticketFile.setLength(ticket.length);
  }

  boolean isReplayed() {
    return front.getStepCount() == log.getStepCount();
  }

  void replayBatch() throws IOException {
    front.replayBatch();
    if (snapshot.saveIfDue()) {
      recordDigest("snapshot");
    }
  }

  void recordDigest(String reason) throws IOException {
    if (events.isEnabled()) {
      events.recordEvent("digest", front.getStepCount(), "digest", front.computeDigest(), "reason", reason);
    }
  }

  /** Renames the ack log, so that the job next opens without acks. */
  void archiveLog() throws IOException {
    String name = "acks.diverged-" + Hex.toHexString(log.computeChainHash(log.getStepCount())) + ".log";
    Files.move(directory.resolve(AckLog.FILE_NAME), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Runs the step at +epsilon and -epsilon, and returns the payload of `submit`. */
  Message computePayload(Packer.Step step, Message grant) throws IOException {
    long seed = grant.getLong("seed");
    boolean usesBase =
      log.getStepCount() > 0 && seed >= (1 - manifest.getSetting("base_front_fraction")) * Hashes.SEED_COUNT;
    double epsilon = manifest.getSetting("epsilon");
    FloatBuffer passes = usesBase
      ? bundle.baseWeights.computePasses(bundle.graph, step.inputs, seed, epsilon)
      : bundle.graph.computePasses(front, step.inputs, seed, epsilon);
    String encoding = grant.getStrings("encodings").contains(Encodings.INT14_10)
      ? Encodings.INT14_10
      : Encodings.FLOAT16;
    byte[][] fields = Encodings.encodePasses(passes, manifest.hiddenSize, encoding);
    ByteBuffer lengths = Bytes.allocateBuffer(2 * step.labels.size());
    ByteBuffer labels = Bytes.allocateBuffer(4 * step.tokenCount);
    for (int[] note : step.labels) {
      lengths.putShort((short) note.length);
      Arrays.stream(note).forEach(labels::putInt);
    }
    byte[] secret = grant.getBytes("note_secret");
    return Message.of(
      "note_lengths",
      lengths.array(),
      "labels",
      labels.array(),
      "plus",
      fields[0],
      "minus",
      fields[1],
      "encoding",
      encoding,
      "unseen_token_count",
      step.unseenTokenCount,
      "note_keys",
      secret.length == 0 ? secret : Hashes.maskNoteKeys(step.noteKeys, secret, seed)
    );
  }
}
