package org.splittune.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.logging.Logger;

/**
 * Follows the pool's job in short attempts, such as a range, a page, a batch of the replay or a step. Not
 * thread-safe.
 */
final class JobRunner implements Closeable {

  interface Operation<T> {
    /** Returns null if it needs another attempt. */
    T runAttempt() throws IOException;
  }

  private static final double IDLE_POLL_SECONDS = 300;
  private static final int MAX_DAMAGED_FILE_COUNT = 10; // Without an intact bundle in between.
  private static final Logger LOGGER = Logger.getLogger("splittune");

  final PoolClient client;
  final Identity identity;
  final AtomicInteger ackedCount = new AtomicInteger(); // Of this object's uploads, in all jobs.
  private final Path directory;
  private final NoteStore store;
  private final EventLog events;
  private final boolean resetsOnDivergence;
  private final Resources jobResources = new Resources();
  private BundleDownload download; // Null if the pool must be asked for its job.
  private StepSession session; // Null until the job is opened.
  private TreeSearch search; // Of that session; null until its first completion.
  private long serverListHash; // Of the saved list.
  private boolean isServerListDue;
  private double historyTime = Double.NEGATIVE_INFINITY; // When the log last equaled the pool's list.
  private int damagedFileCount;
  private volatile int stepCount;
  private volatile int unreplayedStepCount;
  private volatile long missingBytes;

  JobRunner(Path directory, DeviceOptions options, NoteStore store) throws IOException {
    this.directory = directory;
    this.store = store;
    resetsOnDivergence = options.resetsOnDivergence;
    identity = new Identity(directory.resolve("credential"), options.credential, options.serialNumber);
    ServerList servers = new ServerList(options.urls, directory.resolve("servers"));
    events = new EventLog(options.eventFile, identity);
    boolean hasReachedPool = Files.exists(directory.resolve("files"));
    client = new PoolClient(
      new HttpConnection(options.credential.socketFactory),
      servers,
      identity,
      events,
      hasReachedPool
    );
  }

  /** Any thread may call it. */
  Progress createProgress(Progress.State state, Throwable error) {
    HttpConnection connection = client.connection;
    return new Progress(
      state,
      error,
      stepCount,
      unreplayedStepCount,
      missingBytes,
      connection.sentBytes.get(),
      connection.receivedBytes.get()
    );
  }

  /** Runs operation. It turns each failure that the device can repair into a RetryException. */
  <T> T runAttempt(Operation<T> operation, BooleanSupplier isCancelled) throws IOException {
    client.isCancelled = isCancelled;
    try {
      identity.obtainCredential(client);
      return operation.runAttempt();
    } catch (RetryException | IllegalArgumentException error) {
      throw error;
    } catch (CheckedFile.DamagedException error) {
      discardJob();
      Files.deleteIfExists(error.path);
      if (++damagedFileCount >= MAX_DAMAGED_FILE_COUNT) {
        damagedFileCount = 0;
        throw new SplittuneException(
          "damaged_download",
          error.getMessage() + "; check the device's disk and the servers' job directories"
        );
      }
      client.failOver();
      throw client.createBackoff(error.getMessage());
    } catch (SplittuneException error) {
      boolean isReset = error.getCode().equals("diverged") && resetsOnDivergence;
      if (isReset) {
        LOGGER.warning("Adopting the pool's list of acks: " + error.getMessage());
        session.state.archiveLog();
      }
      discardJob();
      boolean mayEnroll = error.getCode().equals("unauthorized") && identity.recordUnauthorized();
      throw isReset || mayEnroll || error.getCode().equals("wrong_job")
        ? client.createBackoff(error.getMessage())
        : error;
    } catch (ClosedByInterruptException error) {
      discardJob();
      throw new RetryException("the thread was interrupted", 0, "");
    } catch (IOException | RuntimeException | Error error) {
      discardJob(); // The failure may have interrupted an update.
      throw error;
    } finally {
      if (session != null) {
        stepCount = session.state.log.getStepCount();
        unreplayedStepCount = stepCount - session.state.front.getStepCount();
      }
    }
  }

  /** Advances toward the next ack. The result is never null. */
  Progress.State attemptTraining() throws IOException {
    Progress.State preparation = prepareFront();
    if (preparation != null) {
      return preparation;
    }
    if (!session.state.packer.indexNotes()) {
      return Progress.State.LOADING;
    }
    if (!session.state.packer.hasSegments()) {
      // An idle device sends no step, from which it would learn of a new job, other servers or missing acks.
      session.needsHistory = isServerListDue = Clock.getMonotonicSeconds() - historyTime > IDLE_POLL_SECONDS;
      return session.needsHistory ? Progress.State.RESTORING : Progress.State.IDLE;
    }
    events.dueTime = events.dueTime == 0 ? Clock.getUnixSeconds() : events.dueTime;
    session.attemptStep();
    if (!session.state.isReplayed()) {
      session.state.replayBatch();
      isServerListDue = session.serverListHash != serverListHash;
      refreshServerList();
    }
    return Progress.State.TRAINING;
  }

  /** Advances toward a front that has all acks that the pool had at startTime. It returns null until then. */
  JobState attemptSynchronization(double startTime) throws IOException {
    if (session != null && historyTime < startTime) {
      session.needsHistory = true;
    }
    return prepareFront() == null ? session.state : null;
  }

  /** Like attemptSynchronization, and returns the search of that front. */
  TreeSearch prepareSearch(double startTime) throws IOException {
    if (attemptSynchronization(startTime) == null) {
      return null;
    }
    search = search == null ? new TreeSearch(session.state) : search;
    return search;
  }

  /** Frees the job's memory. The next attempt opens it again. */
  void releaseJob() throws IOException {
    try {
      if (session != null) {
        session.state.recordDigest("exit");
      }
    } finally {
      discardJob();
    }
  }

  @Override
  public void close() throws IOException {
    try {
      releaseJob();
    } finally {
      events.close();
    }
  }

  /**
   * Does one part of the work that precedes the use of the front, and names it. It returns null if none was
   * left.
   */
  private Progress.State prepareFront() throws IOException {
    if (session == null) {
      loadJob();
      return Progress.State.LOADING;
    }
    events.sequence = session.state.log.getStepCount() + 1;
    if (session.needsHistory) {
      session.restorePage();
      if (!session.needsHistory) {
        historyTime = Clock.getMonotonicSeconds();
        refreshServerList();
      }
    } else if (!session.state.isReplayed()) {
      session.state.replayBatch();
    } else {
      return null;
    }
    return Progress.State.RESTORING;
  }

  private void loadJob() throws IOException {
    BundleDownload current = download;
    download = null; // After a failure it asks again, since the job may have changed.
    if (current == null) {
      current = new BundleDownload(client.getJob(), directory.resolve("files"));
      current.deleteOtherFiles();
    } else if (!current.downloadRange(client)) {
      JobState state = new JobState(
        current,
        directory.resolve("jobs"),
        identity,
        store,
        events,
        jobResources
      );
      session = new StepSession(state, client, events, ackedCount);
      damagedFileCount = 0;
    }
    download = current;
    missingBytes = current.countMissingBytes();
  }

  /** After a failure, the next ack makes the list due again. */
  private void refreshServerList() throws IOException {
    if (isServerListDue) {
      isServerListDue = false;
      try {
        client.getJob();
        serverListHash = session.serverListHash;
      } catch (RetryException error) {
        LOGGER.fine("Cannot refresh the list of servers: " + error.getMessage());
      }
    }
  }

  private void discardJob() throws IOException {
    session = null;
    search = null;
    download = null;
    historyTime = Double.NEGATIVE_INFINITY;
    client.connection.close();
    jobResources.close();
  }
}
