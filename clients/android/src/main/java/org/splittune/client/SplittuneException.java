package org.splittune.client;

import java.io.IOException;

/** A failure that no retry corrects. Failures of the disk are other IOExceptions. */
public final class SplittuneException extends IOException {

  private static final long serialVersionUID = 1;
  private final String code;

  SplittuneException(String code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns a rejection cause of the protocol, such as "revoked", or another code of docs/android.md. */
  public String getCode() {
    return code;
  }
}
