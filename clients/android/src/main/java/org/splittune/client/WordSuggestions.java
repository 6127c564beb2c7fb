package org.splittune.client;

import java.util.Map;

/** Whole words that extend the last word of a text. */
public final class WordSuggestions {

  /** Each word's probability given the typed characters, which the word includes. The most likely is first. */
  public final Map<String, Double> words;
  /** "model", or "notes" if only the device's own notes were used. */
  public final String source;
  /** The version of the pool's weights, or null without the model. */
  public final Long version;
  /** Why the model was not used, or an empty string. */
  public final String reason;

  WordSuggestions(Map<String, Double> words, Long version, String reason) {
    this.words = words;
    source = version == null ? "notes" : "model";
    this.version = version;
    this.reason = reason;
  }
}
