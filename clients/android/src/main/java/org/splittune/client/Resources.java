package org.splittune.client;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Closes what was added to it, in reverse order. */
final class Resources implements Closeable {

  private final Deque<Closeable> items = new ArrayDeque<>();

  <T extends Closeable> T add(T item) {
    items.push(item);
    return item;
  }

  @Override
  public void close() throws IOException {
    while (!items.isEmpty()) {
      items.pop().close();
    }
  }
}
