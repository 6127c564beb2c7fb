package org.splittune.client;

import java.io.IOException;

/** An attempt failed, and the next one should start after delaySeconds. */
final class RetryException extends IOException {

  private static final long serialVersionUID = 1;
  final double delaySeconds;
  final String refusalCause; // Empty unless the pool refused the request.

  RetryException(String message, double delaySeconds, String refusalCause) {
    super(message);
    this.delaySeconds = delaySeconds;
    this.refusalCause = refusalCause;
  }
}
