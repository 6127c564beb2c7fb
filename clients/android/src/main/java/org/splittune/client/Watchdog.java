package org.splittune.client;

import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.logging.Logger;

/** Closes the socket of a request that times out or is cancelled. Java has no timeout for writes. */
final class Watchdog implements Closeable {

  private static final long POLL_MILLISECONDS = 50;
  private static final ScheduledThreadPoolExecutor EXECUTOR = createExecutor();

  private final ScheduledFuture<?> task;
  private Socket socket;
  private double inactivitySeconds;
  private double activityTime;
  private double deadline = Double.POSITIVE_INFINITY;
  private boolean hasTimedOut;

  Watchdog(BooleanSupplier isCancelled) {
    task = repeatTask(() -> checkSocket(isCancelled.getAsBoolean()));
  }

  /** Runs action, which must not block, every POLL_MILLISECONDS until the result is cancelled. */
  static ScheduledFuture<?> repeatTask(Runnable action) {
    return EXECUTOR.scheduleWithFixedDelay(action, POLL_MILLISECONDS, POLL_MILLISECONDS, TimeUnit.MILLISECONDS);
  }

  /** Starts a phase of the request, in which activity does not extend totalSeconds. */
  synchronized void watchSocket(Socket newSocket, double newInactivitySeconds, double totalSeconds) {
    socket = newSocket;
    inactivitySeconds = newInactivitySeconds;
    recordActivity();
    deadline = activityTime + totalSeconds;
  }

  synchronized void recordActivity() {
    activityTime = Clock.getMonotonicSeconds();
  }

  synchronized boolean hasTimedOut() {
    return hasTimedOut;
  }

  @Override
  public synchronized void close() {
    socket = null;
    task.cancel(false);
  }

  static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException error) {
      Logger.getLogger("splittune").fine("Cannot close a socket: " + error);
    }
  }

  private synchronized void checkSocket(boolean isCancelled) {
    if (socket != null) {
      hasTimedOut |= Clock.getMonotonicSeconds() > Math.min(deadline, activityTime + inactivitySeconds);
      if (hasTimedOut || isCancelled) {
        closeSocket(socket);
      }
    }
  }

  private static ScheduledThreadPoolExecutor createExecutor() {
    ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1, runnable -> {
      Thread thread = new Thread(runnable, "splittune-watchdog");
      thread.setDaemon(true);
      thread.setPriority(Thread.NORM_PRIORITY);
      return thread;
    });
    executor.setRemoveOnCancelPolicy(true);
    return executor;
  }
}
