package org.splittune.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.splittune.client.tokenizer.Tokenizer;

/** Selects the notes of each step: those with the fewest passes first, in a pseudorandom order. */
final class Packer {

  /** A note, or a piece of one that is longer than max_step_tokens. */
  static final class Segment {

    Note note;
    int index;
    long key;
    long progress; // See PassCounts.getProgress. It may be outdated while the segment is queued.
    boolean isSuspect; // The pool rejected a step with it and others.
    boolean isExcluded;
  }

  static final class Step {

    final List<Segment> segments = new ArrayList<>();
    final List<int[]> inputs = new ArrayList<>();
    final List<int[]> labels = new ArrayList<>();
    byte[] noteKeys; // Unmasked.
    int tokenCount;
    int unseenTokenCount;
    double target;
  }

  private static final int MAX_INDEXED_NOTE_COUNT = 4096; // In one call, so that its caller can be stopped.

  private final Manifest manifest;
  private final Tokenizer tokenizer;
  private final NoteStore store;
  private final PassCounts counts;
  private final PriorityQueue<Segment> queue;
  private final Deque<Note> unindexedNotes = new ArrayDeque<>();
  private long lastSerialNumber;
  // Steps hold whole notes. The next target compensates, which keeps the mean.
  private double excessTokenCount;
  private Note encodedNote; // A long note is tokenized once for all of its segments in a row.
  private int[] encodedTokens;

  Packer(Bundle bundle, NoteStore store, PassCounts counts) {
    manifest = bundle.manifest;
    tokenizer = bundle.tokenizer;
    this.store = store;
    this.counts = counts;
    queue = new PriorityQueue<>(
      Comparator.<Segment>comparingLong(segment -> counts.getPassCount(segment.progress)).thenComparingLong(
        segment -> Long.rotateLeft(segment.key, 13 * (int) segment.progress)
      )
    );
  }

  /** Queues some of the store's new notes, and returns whether none is left. */
  boolean indexNotes() {
    for (Note note : store.getNotesAfter(lastSerialNumber)) {
      unindexedNotes.add(note);
      lastSerialNumber = note.serialNumber;
    }
    for (int count = 0; count < MAX_INDEXED_NOTE_COUNT && !unindexedNotes.isEmpty(); count++) {
      Note note = unindexedNotes.poll();
      long textKey = Hashes.deriveTextKey(note.text, note.id);
      for (int index = 0; index * manifest.maxStepTokens < encodeNote(note).length - 1; index++) {
        Segment segment = new Segment();
        segment.note = note;
        segment.index = index;
        segment.key = Hashes.deriveSegmentKey(textKey, index);
        enqueueSegment(segment, counts.getProgress(segment.key));
      }
    }
    return unindexedNotes.isEmpty();
  }

  /** Returns whether any segment is below the pass limit. That segment is then the head of the queue. */
  boolean hasSegments() {
    for (Segment segment; (segment = queue.peek()) != null; ) {
      long progress = counts.getProgress(segment.key);
      boolean isAvailable = !segment.note.isRemoved && !segment.isExcluded;
      if (isAvailable && progress == segment.progress) {
        return true;
      }
      queue.poll();
      if (isAvailable) {
        enqueueSegment(segment, progress);
      }
    }
    return false;
  }

  /** Counts no pass. The step is empty if no segment is available. */
  Step packStep(long seed) {
    Step step = new Step();
    double sigma = manifest.getSetting("step_tokens_sigma");
    double factor = Math.exp(sigma * new Random(seed).nextGaussian() - (sigma * sigma) / 2);
    step.target = manifest.getSetting("mean_step_tokens") * factor - excessTokenCount;
    while (hasSegments()) {
      Segment segment = queue.peek();
      int[] tokens = encodeNote(segment.note);
      int start = segment.index * manifest.maxStepTokens;
      int length = Math.min(manifest.maxStepTokens, tokens.length - 1 - start);
      boolean isFull =
        step.tokenCount + length / 2.0 > step.target || step.tokenCount + length > manifest.maxStepTokens;
      if (step.tokenCount > 0 && (isFull || segment.isSuspect || step.segments.get(0).isSuspect)) {
        break;
      }
      step.segments.add(queue.poll());
      step.inputs.add(Arrays.copyOfRange(tokens, start, start + length));
      step.labels.add(Arrays.copyOfRange(tokens, start + 1, start + length + 1));
      boolean isUnseen =
        step.unseenTokenCount == step.tokenCount && counts.getPassCount(segment.progress) == 0;
      step.unseenTokenCount += isUnseen ? length : 0;
      step.tokenCount += length;
    }
    queue.addAll(step.segments);
    step.noteKeys = Bytes.encodeLongs(
      step.segments
        .stream()
        .mapToLong(segment -> segment.key + segment.progress + 1)
        .toArray()
    );
    return step;
  }

  void recordAck(Step step) {
    double limit = 2 * manifest.getSetting("mean_step_tokens");
    excessTokenCount = Math.max(-limit, Math.min(step.tokenCount - step.target, limit));
  }

  /** Stops selecting the only segment of a rejected step. Of several, it tries each alone first. */
  void recordRejection(Step step) {
    for (Segment segment : step.segments) {
      segment.isSuspect = true;
      segment.isExcluded = step.segments.size() == 1;
    }
  }

  private void enqueueSegment(Segment segment, long progress) {
    segment.progress = progress;
    if (counts.getPassCount(progress) < counts.maxPassCount) {
      queue.add(segment);
    }
  }

  /** Returns the tokens of note between the two delimiters. */
  private int[] encodeNote(Note note) {
    if (note != encodedNote) {
      List<Integer> ids = tokenizer.encodeText(note.text);
      ids.add(0, manifest.startOfTextId);
      ids.add(manifest.endOfTextId);
      encodedTokens = ids.stream().mapToInt(Integer::intValue).toArray();
      encodedNote = note;
    }
    return encodedTokens;
  }
}
