package org.splittune.client;

/** The model's continuation of an unfinished note. */
public final class Completion {

  /** The continuation, without the prefix. */
  public final String text;
  /** The version of the pool's weights that predicted the last token. */
  public final long version;
  /** "average" or "live". */
  public final String weights;

  Completion(String text, long version, String weights) {
    this.text = text;
    this.version = version;
    this.weights = weights;
  }
}
