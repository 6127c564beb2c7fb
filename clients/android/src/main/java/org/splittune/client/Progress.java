package org.splittune.client;

/** What a device is doing. */
public final class Progress {

  public enum State {
    STOPPED,
    /** The application's callback does not allow training. */
    WAITING,
    /** It is enrolling, or downloading or opening the job's files. */
    LOADING,
    /** It is downloading or replaying its acks. */
    RESTORING,
    TRAINING,
    /** An attempt has failed or was refused. */
    RETRYING,
    /** No note is below the pass limit. */
    IDLE,
    /** The job's token budget is spent. */
    FINISHED,
    FAILED,
  }

  public final State state;
  /** The cause of RETRYING or FAILED, and otherwise null. */
  public final Throwable error;
  /** The device's acked steps in the current job. It is 0 until the job is opened. */
  public final int stepCount;
  /** The acks that are still to be applied to the front. */
  public final int unreplayedStepCount;
  /** The bytes of the job's files that are still to be downloaded. */
  public final long missingBytes;
  /** The request bodies since the device was opened, retries included. */
  public final long sentBytes;
  /** The response bodies since the device was opened. */
  public final long receivedBytes;

  Progress(
    State state,
    Throwable error,
    int stepCount,
    int unreplayedStepCount,
    long missingBytes,
    long sentBytes,
    long receivedBytes
  ) {
    this.state = state;
    this.error = error;
    this.stepCount = stepCount;
    this.unreplayedStepCount = unreplayedStepCount;
    this.missingBytes = missingBytes;
    this.sentBytes = sentBytes;
    this.receivedBytes = receivedBytes;
  }
}
