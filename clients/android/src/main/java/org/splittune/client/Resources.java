package org.splittune.client;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Closes all that was added to it, in reverse order, even if one item throws. */
final class Resources implements Closeable {

  private final Deque<Closeable> items = new ArrayDeque<>();

  <T extends Closeable> T add(T item) {
    items.push(item);
    return item;
  }

  @Override
  public void close() throws IOException {
    if (!items.isEmpty()) {
      try {
        items.pop().close();
      } finally {
        close();
      }
    }
  }
}
