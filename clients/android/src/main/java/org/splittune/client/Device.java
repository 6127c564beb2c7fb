package org.splittune.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Trains a personal front on local notes, through a pool (docs/android.md).
 *
 * <p>Any thread may call any method. All but start, stop and getProgress can block. Invalid arguments throw
 * IllegalArgumentException, and calls after close throw IllegalStateException. The process may be killed at
 * any time.
 */
public final class Device implements Closeable {

  private static final long POLL_MILLISECONDS = 100;
  // Between the background thread's checks for notes and permission.
  private static final double WAITING_SECONDS = 1;
  private static final double FINISHED_SECONDS = 60;
  private static final double OFFLINE_SECONDS = 5; // Until a suggestion asks the pool again.
  private static final Logger LOGGER = Logger.getLogger("splittune");

  private final Resources resources = new Resources();
  private final ReentrantLock lock = new ReentrantLock(true); // Guards runner.
  private final AtomicInteger stopCount = new AtomicInteger();
  private final NoteStore store;
  private final JobRunner runner;
  private final BooleanSupplier mayTrain;
  private final Consumer<Progress> listener;
  private final double stepIntervalSeconds;
  private volatile Progress status; // Only its state and error are current.
  // Of training. It outlasts a call of train.
  private volatile double nextAttemptTime = Double.NEGATIVE_INFINITY;
  private volatile double nextSuggestionTime = Double.NEGATIVE_INFINITY;
  private volatile String suggestionFailure = "";
  private volatile boolean isClosed;
  private Thread thread; // Of start; null after stop.

  /**
   * Opens the data directory, which one Device can use at a time. It uses neither the network nor native
   * code.
   */
  public Device(DeviceOptions options) throws IOException {
    if (
      options.credential.isEnrollmentToken && (options.serialNumber == null || options.serialNumber.isEmpty())
    ) {
      throw new IllegalArgumentException("an enrollment token requires a serialNumber");
    }
    mayTrain = options.mayTrain;
    listener = options.listener;
    stepIntervalSeconds = options.stepIntervalSeconds;
    try {
      Path directory = resources.add(new DirectoryLock(options.dataDirectory)).path;
      store = new NoteStore(directory);
      resources.add(store::close);
      runner = resources.add(new JobRunner(directory, options, store));
    } catch (IOException | RuntimeException error) {
      resources.close();
      throw error;
    }
    status = runner.createProgress(Progress.State.STOPPED, null);
  }

  /** Stores a new note durably, and returns its random id. */
  public String addNote(String text) throws IOException {
    return addNotes(Collections.singletonList(text)).get(0);
  }

  /** Stores a note durably. Repeating the call changes nothing, and another text with that id replaces it. */
  public void addNote(String id, String text) throws IOException {
    addNotes(Collections.singletonMap(id, text));
  }

  /** Stores all texts as new notes, or none, and returns their ids. */
  public List<String> addNotes(List<String> texts) throws IOException {
    return store.addNotes(texts, null);
  }

  /** Stores all notes or none, as addNote does for an id and a text. */
  public void addNotes(Map<String, String> textsById) throws IOException {
    store.addNotes(new ArrayList<>(textsById.values()), new ArrayList<>(textsById.keySet()));
  }

  /** Deletes notes, and returns how many were found. It rewrites the store, so remove them in batches. */
  public int removeNotes(Collection<String> ids) throws IOException {
    return store.removeNotes(ids);
  }

  /** Returns the texts by id, oldest first. */
  public Map<String, String> getNotes() {
    Map<String, String> textsById = new LinkedHashMap<>();
    store.getNotesAfter(0).forEach(note -> textsById.put(note.id, note.text));
    return textsById;
  }

  /** Returns up to maxCount continuations of prefix from the stored notes, best first. It uses no network. */
  public List<String> suggestFromNotes(String prefix, int maxCount) {
    requirePositive("maxCount", maxCount);
    return Suggestions.findContinuations(store.getNotesAfter(0), prefix, maxCount);
  }

  /** Returns the model's greedy continuation of prefix, which may end inside a word. Training waits meanwhile. */
  public Completion complete(String prefix, int maxTokenCount, double timeoutSeconds) throws IOException {
    Note.normalizeText("prefix", prefix);
    requirePositive("maxTokenCount", maxTokenCount);
    Completer completer = new Completer(prefix, maxTokenCount);
    double startTime = Clock.getMonotonicSeconds();
    return retryOperation(timeoutSeconds, () -> {
      TreeSearch search = runner.prepareSearch(startTime);
      return search == null ? null : completer.requestToken(search, runner.client);
    });
  }

  /**
   * Returns up to count whole words that extend the last word of text, or that follow its final space. They
   * come from the stored notes alone if the pool refuses, or if it or a step in progress takes longer than
   * timeoutSeconds. After a failure of the pool, calls return at once for some seconds.
   */
  public WordSuggestions suggest(String text, int count, double timeoutSeconds) throws IOException {
    if (count < 1 || count > WordSuggester.MAX_WORD_COUNT) {
      throw new IllegalArgumentException(
        "count=" + count + " must be between 1 and " + WordSuggester.MAX_WORD_COUNT
      );
    }
    BooleanSupplier isCancelled = createTimeout(timeoutSeconds);
    checkOpen();
    WordSuggester suggester = new WordSuggester(store.getNotesAfter(0), text, count);
    if (Clock.getMonotonicSeconds() < nextSuggestionTime) {
      return suggester.suggestFromNotes(suggestionFailure);
    }
    if (!acquireLock(isCancelled)) {
      return suggester.suggestFromNotes("another call was in progress until the timeout");
    }
    try {
      while (!isCancelled.getAsBoolean()) {
        WordSuggestions result = runner.runAttempt(() -> {
          TreeSearch search = runner.prepareSearch(-Double.MAX_VALUE); // One comparison with the pool suffices.
          return search == null ? null : suggester.requestLevel(search, runner.client);
        }, isCancelled);
        if (result != null) {
          return result;
        }
      }
      return suggester.suggestFromNotes("the pool did not answer within the timeout");
    } catch (RetryException error) {
      suggestionFailure = error.getMessage();
      nextSuggestionTime =
        Clock.getMonotonicSeconds() + (error.refusalCause.isEmpty() ? OFFLINE_SECONDS : error.delaySeconds);
      return suggester.suggestFromNotes(error.getMessage());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Downloads the job and applies the acks that the device lacks, without a new step. Returns the front's
   * digest.
   */
  public String synchronize(double timeoutSeconds) throws IOException {
    double startTime = Clock.getMonotonicSeconds();
    return retryOperation(timeoutSeconds, () -> {
      JobState state = runner.attemptSynchronization(startTime);
      return state == null ? null : state.front.computeDigest();
    });
  }

  /**
   * Replaces the credential with a new one. After a timeout or a kill, the next request finishes the renewal.
   */
  public void renewCredential(double timeoutSeconds) throws IOException {
    AtomicBoolean isStarted = new AtomicBoolean();
    retryOperation(timeoutSeconds, () -> {
      if (!isStarted.getAndSet(true)) {
        runner.identity.startRenewal();
        return null;
      }
      return true;
    });
  }

  /**
   * Trains on the calling thread, retrying through failures, and returns the number of acked steps. It
   * returns after maxStepCount steps, once no note or budget is left, once the mayTrain callback returns
   * false, and on stop, an interrupt or isCancelled. Another thread polls isCancelled too, so it must not
   * throw, and must be quick.
   */
  public int train(int maxStepCount, BooleanSupplier isCancelled) throws IOException {
    requirePositive("maxStepCount", maxStepCount);
    checkOpen();
    int startCount = runner.ackedCount.get();
    BooleanSupplier isStopped = createStopCondition();
    Progress.State state = Progress.State.STOPPED;
    try {
      state = runTraining(
        () -> isStopped.getAsBoolean() || isCancelled.getAsBoolean(),
        (long) startCount + maxStepCount
      );
    } catch (IOException | RuntimeException | LinkageError error) {
      publishProgress(Progress.State.FAILED, error);
      throw error;
    }
    publishProgress(state, null);
    return runner.ackedCount.get() - startCount;
  }

  /**
   * Trains on a background thread until stop or a failure, which getProgress reports. It waits for notes and
   * permission.
   */
  public synchronized void start() {
    checkOpen();
    if (thread == null || !thread.isAlive()) {
      int startStopCount = stopCount.get();
      thread = new Thread(
        () -> trainInBackground(() -> stopCount.get() != startStopCount),
        "splittune-training"
      );
      thread.setDaemon(true);
      thread.setPriority(Thread.NORM_PRIORITY - 1); // Android's THREAD_PRIORITY_BACKGROUND.
      thread.start();
    }
  }

  /** Ends the training that start or train has begun, without waiting. An abandoned request loses nothing. */
  public synchronized void stop() {
    stopCount.incrementAndGet();
    thread = null;
  }

  public Progress getProgress() {
    Progress current = status;
    return runner.createProgress(current.state, current.error);
  }

  /** Frees the front's memory, after the attempt in progress. The next use of the front loads it again. */
  public void releaseMemory() throws IOException {
    lock.lock();
    try {
      runner.releaseJob();
    } finally {
      lock.unlock();
    }
  }

  /** Stops all calls, and releases the memory and the data directory. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    lock.lock();
    try {
      resources.close();
    } finally {
      lock.unlock();
    }
  }

  private void trainInBackground(BooleanSupplier isStopped) {
    BooleanSupplier isCancelled = () -> isClosed || isStopped.getAsBoolean();
    try {
      while (!isCancelled.getAsBoolean()) {
        Progress.State state = runTraining(isCancelled, Long.MAX_VALUE);
        if (state != status.state && !isCancelled.getAsBoolean()) {
          publishProgress(state, null);
        }
        sleepUntil(
          Clock.getMonotonicSeconds()
            + (state == Progress.State.FINISHED ? FINISHED_SECONDS : WAITING_SECONDS),
          isCancelled
        );
      }
      publishProgress(Progress.State.STOPPED, null);
    } catch (IOException | RuntimeException | LinkageError | OutOfMemoryError error) {
      LOGGER.log(Level.SEVERE, "Training has failed", error);
      synchronized (this) {
        // The listener may call start.
        thread = thread == Thread.currentThread() ? null : thread;
      }
      publishProgress(Progress.State.FAILED, error);
    }
  }

  /** Returns the state in which training has ended. */
  private Progress.State runTraining(BooleanSupplier isCancelled, long endAckedCount) throws IOException {
    while (runner.ackedCount.get() < endAckedCount && sleepUntil(nextAttemptTime, isCancelled)) {
      if (!mayTrain.getAsBoolean()) {
        return Progress.State.WAITING;
      }
      if (!acquireLock(isCancelled)) {
        break;
      }
      Progress.State state = Progress.State.RETRYING;
      RetryException failure = null;
      try {
        double startTime = Clock.getMonotonicSeconds();
        int ackedCount = runner.ackedCount.get();
        state = runner.runAttempt(runner::attemptTraining, isCancelled);
        nextAttemptTime = startTime + (runner.ackedCount.get() > ackedCount ? stepIntervalSeconds : 0);
      } catch (RetryException error) {
        nextAttemptTime = Clock.getMonotonicSeconds() + error.delaySeconds;
        state = error.refusalCause.equals("finished") ? Progress.State.FINISHED : state;
        failure = error;
      } finally {
        lock.unlock();
      }
      if (state == Progress.State.IDLE || state == Progress.State.FINISHED) {
        return state;
      }
      publishProgress(state, failure);
    }
    return Progress.State.STOPPED;
  }

  /** It holds the lock throughout, since a step between two tokens would delay each by a round. */
  private <T> T retryOperation(double timeoutSeconds, JobRunner.Operation<T> operation) throws IOException {
    BooleanSupplier isCancelled = createTimeout(timeoutSeconds);
    String lastFailure = "";
    if (acquireLock(isCancelled)) {
      try {
        for (double retryTime = Double.NEGATIVE_INFINITY; sleepUntil(retryTime, isCancelled); ) {
          try {
            T result = runner.runAttempt(operation, isCancelled);
            if (result != null) {
              return result;
            }
          } catch (RetryException error) {
            lastFailure = "; the last failure: " + error.getMessage();
            retryTime = Clock.getMonotonicSeconds() + error.delaySeconds;
          }
        }
      } finally {
        lock.unlock();
      }
    }
    checkOpen();
    throw new SplittuneException(
      "timeout",
      "the call was interrupted or exceeded timeoutSeconds=" + timeoutSeconds + lastFailure
    );
  }

  private BooleanSupplier createTimeout(double timeoutSeconds) {
    requirePositive("timeoutSeconds", timeoutSeconds);
    double deadline = Clock.getMonotonicSeconds() + timeoutSeconds;
    Thread caller = Thread.currentThread();
    return () -> isClosed || caller.isInterrupted() || Clock.getMonotonicSeconds() >= deadline;
  }

  private BooleanSupplier createStopCondition() {
    int startStopCount = stopCount.get();
    Thread caller = Thread.currentThread();
    return () -> isClosed || caller.isInterrupted() || stopCount.get() != startStopCount;
  }

  private void publishProgress(Progress.State state, Throwable error) {
    Progress progress = runner.createProgress(state, error);
    status = progress;
    listener.accept(progress);
  }

  /** Returns false, without the lock, once isCancelled holds. */
  private boolean acquireLock(BooleanSupplier isCancelled) {
    try {
      while (!isCancelled.getAsBoolean()) {
        if (lock.tryLock(POLL_MILLISECONDS, TimeUnit.MILLISECONDS)) {
          if (!isClosed) {
            return true;
          }
          lock.unlock();
        }
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  /** Returns false once isCancelled holds. */
  private static boolean sleepUntil(double time, BooleanSupplier isCancelled) {
    while (!isCancelled.getAsBoolean()) {
      double remainingSeconds = time - Clock.getMonotonicSeconds();
      if (remainingSeconds <= 0) {
        return true;
      }
      LockSupport.parkNanos((long) Math.min(1e9 * remainingSeconds, 1e6 * POLL_MILLISECONDS));
    }
    return false;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the device is closed");
    }
  }

  private static void requirePositive(String name, double value) {
    if (!(value > 0)) {
      throw new IllegalArgumentException(name + "=" + value + " must be positive");
    }
  }
}
