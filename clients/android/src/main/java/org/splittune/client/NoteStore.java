package org.splittune.client;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;

/** The notes of all jobs. A change is atomic, and durable when its method returns. Thread-safe. */
final class NoteStore {

  // The notes are held in the application's heap.
  private static final int MAX_NOTE_COUNT = 200_000;
  private static final int MAX_CHARACTER_COUNT = 25_000_000;
  // One frame makes an append atomic, but takes many times its size in the heap. Larger batches rewrite the
  // file.
  private static final int MAX_FRAME_CHARACTER_COUNT = 200_000;
  private static final String FORMAT = "android-notes-1";
  private static final int ID_SIZE_BYTES = 10;

  private final MirroredFrameFile file;
  private final SecureRandom random = new SecureRandom();
  private final List<Note> notes = new ArrayList<>(); // Oldest first.
  private final Map<String, Note> notesById = new HashMap<>();
  private long characterCount;
  private long lastSerialNumber;
  private boolean hasHeader;
  private boolean isFileUnknown; // A rewrite has failed, before or after it replaced the file.
  private boolean isClosed;

  NoteStore(Path directory) throws IOException {
    file = new MirroredFrameFile(directory.resolve("notes.log"), directory.resolve("notes.copy.log"));
    file.readFrames(body -> {
      if (!hasHeader) {
        file.checkHeader(body, "format", FORMAT);
        hasHeader = true;
      }
      for (Message record : body.getMessages("notes")) {
        indexNote(new Note(record));
      }
    });
    if (!hasHeader) {
      rewriteFile(notes);
    }
  }

  /**
   * Returns the ids. ids is null, or has one for each text, which then replaces another text with that id.
   */
  synchronized List<String> addNotes(List<String> texts, List<String> ids) throws IOException {
    checkOpen();
    List<String> resultIds = new ArrayList<>();
    Map<String, Note> additions = new LinkedHashMap<>();
    for (int index = 0; index < texts.size(); index++) {
      String text = requireText("text", texts.get(index));
      Note note = new Note(ids == null ? generateId() : requireText("id", ids.get(index)), text);
      Note repeated = additions.put(note.id, note);
      if (repeated != null && !repeated.text.equals(text)) {
        throw new IllegalArgumentException("id=" + note.id + " has two different texts");
      }
      resultIds.add(note.id);
    }
    additions
      .values()
      .removeIf(note -> notesById.containsKey(note.id) && notesById.get(note.id).text.equals(note.text));
    applyChange(findNotes(additions.keySet()), additions.values());
    return resultIds;
  }

  /** Returns the number of notes that were removed. Their text leaves the file. */
  synchronized int removeNotes(Collection<String> ids) throws IOException {
    checkOpen();
    Set<Note> removals = findNotes(
      ids
        .stream()
        .map(id -> requireText("id", id))
        .collect(Collectors.toList())
    );
    applyChange(removals, Collections.emptyList());
    return removals.size();
  }

  /** Returns the notes with a higher serial number, oldest first. */
  synchronized List<Note> getNotesAfter(long serialNumber) {
    int start = notes.size();
    while (start > 0 && notes.get(start - 1).serialNumber > serialNumber) {
      start--;
    }
    return new ArrayList<>(notes.subList(start, notes.size()));
  }

  synchronized void close() {
    isClosed = true;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the device is closed");
    }
  }

  private static String requireText(String name, String value) {
    String text = Note.normalizeText(name, value);
    if (text.isEmpty()) {
      throw new IllegalArgumentException(name + " is empty or only whitespace");
    }
    return text;
  }

  /** The id is part of the note's keys, so an equal text on this or an earlier device has other passes. */
  private String generateId() {
    byte[] id = new byte[ID_SIZE_BYTES];
    random.nextBytes(id);
    return Hex.toHexString(id);
  }

  private Set<Note> findNotes(Collection<String> ids) {
    return ids.stream().map(notesById::get).filter(Objects::nonNull).collect(Collectors.toSet());
  }

  private void applyChange(Set<Note> removals, Collection<Note> additions) throws IOException {
    long addedCharacterCount = countCharacters(additions) - countCharacters(removals);
    if (
      notes.size() + additions.size() - removals.size() > MAX_NOTE_COUNT
      || characterCount + addedCharacterCount > MAX_CHARACTER_COUNT
    ) {
      throw new SplittuneException(
        "store_full",
        "the store holds at most "
          + MAX_NOTE_COUNT
          + " notes and "
          + MAX_CHARACTER_COUNT
          + " characters; remove old notes"
      );
    }
    if (!removals.isEmpty() || isFileUnknown || countCharacters(additions) > MAX_FRAME_CHARACTER_COUNT) {
      List<Note> remaining = notes
        .stream()
        .filter(note -> !removals.contains(note))
        .collect(Collectors.toList());
      remaining.addAll(additions);
      rewriteFile(remaining);
      notes.removeIf(removals::contains);
      removals.forEach(note -> notesById.remove(note.id).isRemoved = true);
      characterCount -= countCharacters(removals);
    } else if (!additions.isEmpty()) {
      file.appendFrames(Collections.singletonList(createFrame(additions)));
    }
    additions.forEach(this::indexNote);
  }

  private void rewriteFile(List<Note> content) throws IOException {
    Stream<Message> frames = content.stream().map(note -> createFrame(Collections.singleton(note)));
    isFileUnknown = true;
    file.replaceFrames(Stream.concat(Stream.of(Message.of("format", FORMAT)), frames));
    isFileUnknown = false;
  }

  private void indexNote(Note note) {
    note.serialNumber = ++lastSerialNumber;
    notes.add(note);
    notesById.put(note.id, note);
    characterCount += note.text.length() + note.id.length();
  }

  private static Message createFrame(Collection<Note> content) {
    return Message.of("notes", content.stream().map(Note::toRecord).collect(Collectors.toList()));
  }

  private static long countCharacters(Collection<Note> content) {
    return content
      .stream()
      .mapToLong(note -> note.text.length() + note.id.length())
      .sum();
  }
}
