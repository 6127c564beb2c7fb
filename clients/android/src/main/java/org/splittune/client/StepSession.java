package org.splittune.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Logger;
import org.bouncycastle.util.encoders.Hex;

/**
 * The step protocol of one job. Methods make one attempt.
 *
 * <p>It never starts sequence + 1 before the ack of sequence is in the log: a refusal or a timeout does not
 * prove that an earlier attempt failed.
 */
final class StepSession {

  // Without an ack. More suggest that the front is invalid.
  private static final int MAX_REJECTION_COUNT = 256;
  private static final Logger LOGGER = Logger.getLogger("splittune");

  private static final class Upload {

    Packer.Step step;
    String payloadHash;
    long ticketVersion;
    byte[] body;
  }

  final JobState state;
  boolean needsHistory; // While it is set, call restorePage instead of attemptStep.
  long serverListHash; // Of the latest grant.
  private final PoolClient client;
  private final EventLog events;
  private final AtomicInteger ackedCount;
  private final HistoryDownload history;
  // Of this sequence, by payload hash. Any may commit.
  private final Map<String, Packer.Step> sentSteps = new HashMap<>();
  private Upload upload; // The next attempt sends it again.
  private Message nextGrant;
  private double ackTime = Double.NaN; // It is NaN once the next step has started.
  private double idleSeconds; // Between the latest ack and the step after it.
  private int rejectionCount;
  private boolean isHistoryRepeated;

  /** It increments ackedCount for each ack of one of its own uploads. */
  StepSession(JobState state, PoolClient client, EventLog events, AtomicInteger ackedCount)
    throws IOException {
    this.state = state;
    this.client = client;
    this.events = events;
    this.ackedCount = ackedCount;
    history = new HistoryDownload(state.directory.resolve("history"));
  }

  /** The front must be replayed. */
  void attemptStep() throws IOException {
    if (upload != null && upload.step.segments.stream().anyMatch(segment -> segment.note.isRemoved)) {
      upload = null;
    }
    try {
      if (upload == null) {
        Message reply = obtainGrant();
        if (reply.getType().equals("ack")) {
          receiveAck(reply);
          return;
        }
        upload = prepareUpload(reply);
      }
      if (upload != null) {
        events.recordEvent(
          "submit",
          events.sequence,
          "url",
          client.servers.getSelectedUrl(),
          "ticket_version",
          upload.ticketVersion,
          "payload_hash",
          upload.payloadHash,
          "token_count",
          upload.step.tokenCount,
          "sent_bytes",
          upload.body.length
        );
        receiveAck(client.sendMessage("submit", upload.body, "ack"));
      }
    } catch (RetryException error) {
      boolean isServerFailure = error.refusalCause.isEmpty() || error.refusalCause.equals("unavailable");
      upload = isServerFailure ? upload : null; // Another server accepts the same upload.
      throw error;
    } catch (SplittuneException error) {
      handleRejection(error);
    }
  }

  /**
   * Downloads a page of the history. After the last one it logs the acks, if they extend the log to the
   * pool's list.
   */
  void restorePage() throws IOException {
    int stepCount = state.log.getStepCount();
    if (!history.downloadPage(client, state.manifest.jobId, stepCount, state.getLastTicket())) {
      return;
    }
    if (history.extendsChain(state.log.computeChainHash(stepCount))) {
      for (int index = 0; index < history.getPageCount(); index++) {
        commitPage(history.readPage(index));
      }
      needsHistory = isHistoryRepeated = false;
    } else if (history.getPageCount() == 1 || isHistoryRepeated) {
      throw new SplittuneException(
        "diverged",
        "the device's " + stepCount + " acks are not a prefix of the pool's list"
      );
    } else {
      isHistoryRepeated = true; // The pool may have been restored between two pages.
    }
    history.deletePages();
  }

  private Message obtainGrant() throws IOException {
    if (!Double.isNaN(ackTime)) {
      idleSeconds = Clock.getMonotonicSeconds() - ackTime;
      ackTime = Double.NaN;
    }
    Message reply = nextGrant;
    nextGrant = null;
    if (reply == null || idleSeconds >= reply.getDouble("lifetime_seconds")) {
      int stepCount = state.log.getStepCount();
      Message request = Message.of(
        "job_id",
        state.manifest.jobId,
        "base_digest",
        state.manifest.baseDigest,
        "device_id",
        state.deviceId,
        "sequence",
        stepCount + 1,
        "chain_hash",
        state.log.computeChainHash(stepCount),
        "last_ticket",
        state.getLastTicket()
      );
      reply = client.sendMessage("begin", request.toBytes(), "grant", "ack");
      if (reply.getType().equals("grant")) {
        acceptGrant(reply);
      }
    }
    return reply;
  }

  private void acceptGrant(Message grant) throws IOException {
    events.sequence = state.log.getStepCount() + 1;
    events.recordResponse("grant", "seed", grant.getLong("seed"), "ticket_version", grant.getLong("version"));
    serverListHash = grant.getLong("server_list_hash");
    client.acceptGrant(grant);
    state.storeTicket(grant.getBytes("ticket"));
  }

  /** Returns null if the last notes were removed meanwhile. */
  private Upload prepareUpload(Message grant) throws IOException {
    Upload result = new Upload();
    result.step = state.packer.packStep(grant.getLong("seed"));
    if (result.step.tokenCount == 0) {
      return null;
    }
    Message payload = state.computePayload(result.step, grant);
    result.payloadHash = Hex.toHexString(Hashes.hashPayload(payload));
    result.ticketVersion = grant.getLong("version");
    // A grant that expires unused would take capacity from other devices.
    boolean requestsGrant = idleSeconds < grant.getDouble("lifetime_seconds");
    result.body = Message.of(
      "ticket",
      grant.getBytes("ticket"),
      "payload",
      payload,
      "requests_next_grant",
      requestsGrant
    ).toBytes();
    sentSteps.put(result.payloadHash, result.step);
    return result;
  }

  private void receiveAck(Message ack) throws IOException {
    if (findSentStep(ack) == null) {
      // An earlier process or another device sent it. The history has its note keys.
      upload = null;
      needsHistory = true;
      return;
    }
    commitAcks(Collections.singletonList(ack), Collections.singletonList(new byte[0]));
    ackTime = Clock.getMonotonicSeconds();
    if (ack.hasValue("next_grant")) {
      nextGrant = ack.getMessage("next_grant");
      acceptGrant(nextGrant);
    }
  }

  private Packer.Step findSentStep(Message ack) throws SplittuneException {
    return sentSteps.get(Hex.toHexString(ack.getBytes("payload_hash")));
  }

  private void commitPage(Message page) throws IOException {
    List<Message> acks = page.getMessages("acks");
    List<byte[]> maskedKeys = page.getByteArrays("note_keys");
    List<byte[]> noteKeys = new ArrayList<>();
    for (int index = 0; index < acks.size(); index++) {
      byte[] keys = maskedKeys.isEmpty() ? new byte[0] : maskedKeys.get(index);
      noteKeys.add(Hashes.maskNoteKeys(keys, page.getBytes("note_secret"), acks.get(index).getLong("seed")));
    }
    if (!acks.isEmpty()) {
      commitAcks(acks, noteKeys);
    }
  }

  /** noteKeys apply to the acks that are not those of sentSteps. */
  private void commitAcks(List<Message> acks, List<byte[]> noteKeys) throws IOException {
    List<Message> records = new ArrayList<>();
    Packer.Step ownStep = findSentStep(acks.get(0));
    for (Message ack : acks) {
      Packer.Step step = records.isEmpty() ? ownStep : null;
      int sequence = state.log.getStepCount() + records.size() + 1;
      long seed = Hashes.deriveSeed(state.manifest.jobId, state.deviceId, sequence);
      float scalar = (float) ack.getDouble("scalar");
      if (ack.getLong("sequence") != sequence || ack.getLong("seed") != seed || !Float.isFinite(scalar)) {
        throw new SplittuneException(
          "invalid_message",
          "the pool's ack must have sequence=" + sequence + ", seed=" + seed + " and a finite scalar"
        );
      }
      events.recordAck(ack, step);
      byte[] keys = step == null ? noteKeys.get(records.size()) : step.noteKeys;
      records.add(AckLog.createRecord(seed, scalar, keys));
    }
    events.syncRows();
    state.log.appendRecords(records);
    if (ownStep != null) {
      state.packer.recordAck(ownStep);
      ackedCount.incrementAndGet();
    }
    sentSteps.clear();
    upload = null;
    nextGrant = null;
    rejectionCount = 0;
    events.dueTime = 0;
  }

  /** Changes what the next attempt sends. It throws error if that cannot help. */
  private void handleRejection(SplittuneException error) throws IOException {
    Upload rejected = upload;
    upload = null;
    if (error.getCode().equals("behind")) {
      needsHistory = true;
    } else if (
      rejected == null
      || !error.getCode().matches("invalid_payload|invalid_ticket")
      || ++rejectionCount >= MAX_REJECTION_COUNT
    ) {
      throw error;
    } else if (error.getCode().equals("invalid_payload")) {
      LOGGER.warning(
        (rejected.step.segments.size() == 1 ? "Skipping a note: " : "Splitting a step: ") + error.getMessage()
      );
      state.packer.recordRejection(rejected.step);
    }
    throw client.createBackoff(error.getMessage());
  }
}
