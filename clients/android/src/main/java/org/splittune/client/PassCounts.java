package org.splittune.client;

import java.util.TreeMap;

/** The progress of each segment, from the note keys of acked steps (docs/protocol.md, "Note keys"). */
final class PassCounts {

  // A key makes its predecessor redundant. Keeping one key in this many preserves the path of the search.
  private static final int RETAINED_KEY_INTERVAL = 1024;

  final long maxPassCount;
  private final long searchDistance;
  // By note key; see AckLog.createRecord.
  private final TreeMap<Long, Integer> removalCounts = new TreeMap<>();

  PassCounts(long maxPassCount) {
    this.maxPassCount = Math.min(maxPassCount, Long.MAX_VALUE - 1);
    searchDistance = (long) Math.min(Math.max(4096, 16 * (maxPassCount + 1.0)), 1 << 24);
  }

  void addKey(long key, int removalCount) {
    removalCounts.putIfAbsent(key, removalCount);
    if ((key - 1) % RETAINED_KEY_INTERVAL != 0) {
      removalCounts.remove(key - 1);
    }
  }

  /** Returns generation * (maxPassCount + 1) + the pass count, for a segment of note. */
  long getProgress(long segmentKey, Note note) {
    long key = segmentKey;
    while (!removalCounts.isEmpty()) {
      Long floorKey = removalCounts.floorKey(key + searchDistance);
      long distance = (floorKey == null ? removalCounts.lastKey() : floorKey) - key; // Keys wrap around.
      if (distance <= 0 || distance > searchDistance) {
        break;
      }
      key += distance;
    }
    long progress = key - segmentKey;
    boolean isKeyOfRemovedNote =
      progress > 0 && !note.hasExplicitId() && removalCounts.get(key) < note.removalCount;
    return isKeyOfRemovedNote ? progress - getPassCount(progress) + maxPassCount + 1 : progress;
  }

  long getPassCount(long progress) {
    return progress % (maxPassCount + 1);
  }
}
