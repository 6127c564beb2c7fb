package org.splittune.client;

final class Clock {

  private Clock() {}

  static double getMonotonicSeconds() {
    return System.nanoTime() / 1e9;
  }

  static double getUnixSeconds() {
    return System.currentTimeMillis() / 1e3;
  }
}
