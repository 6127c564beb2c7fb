package org.splittune.client;

import java.util.TreeSet;

/** The progress of each segment, from the note keys of acked steps (docs/protocol.md, "Note keys"). */
final class PassCounts {

  // A key makes its predecessor redundant. Keeping one key in this many preserves the path of the search.
  private static final int RETAINED_KEY_INTERVAL = 1024;

  final long maxPassCount;
  private final long searchDistance;
  private final TreeSet<Long> keys = new TreeSet<>();

  PassCounts(long maxPassCount) {
    this.maxPassCount = Math.min(maxPassCount, Long.MAX_VALUE - 1);
    searchDistance = (long) Math.min(Math.max(4096, 16 * (maxPassCount + 1.0)), 1 << 24);
  }

  void addKey(long key) {
    keys.add(key);
    if ((key - 1) % RETAINED_KEY_INTERVAL != 0) {
      keys.remove(key - 1);
    }
  }

  /** Returns generation * (maxPassCount + 1) + the pass count. */
  long getProgress(long segmentKey) {
    long key = segmentKey;
    while (!keys.isEmpty()) {
      Long floorKey = keys.floor(key + searchDistance);
      long distance = (floorKey == null ? keys.last() : floorKey) - key; // Keys wrap around.
      if (distance <= 0 || distance > searchDistance) {
        break;
      }
      key += distance;
    }
    return key - segmentKey;
  }

  long getPassCount(long progress) {
    return progress % (maxPassCount + 1);
  }
}
