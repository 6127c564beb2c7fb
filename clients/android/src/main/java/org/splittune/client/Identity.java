package org.splittune.client;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.stream.Stream;

/**
 * The device's current credential, and the secret of an unfinished enrollment or renewal (docs/protocol.md).
 */
final class Identity {

  private static final String FORMAT = "android-credential-1";
  private static final int SECRET_SIZE_BYTES = 32;

  private final Credential configured;
  private final String serialNumber;
  private final FrameFile file;
  private Message credential; // Has id, site and token. It is empty before the enrollment.
  private String fileToken = ""; // The latest configured device token. A renewal replaces only that one.
  private String secretRequest = ""; // "enroll" or "renew" while there is a secret.
  private byte[] secret = new byte[0];
  private boolean isUnauthorized;
  private boolean isUnusedEnrollment; // The pool has not yet accepted the credential that it has issued.

  Identity(Path path, Credential configured, String serialNumber) throws IOException {
    this.configured = configured;
    this.serialNumber = configured.isEnrollmentToken ? serialNumber : configured.id;
    credential = Message.of();
    file = new FrameFile(path);
    file.readFrames(body -> {
      file.checkHeader(body, "format", FORMAT);
      credential = body.getMessage("credential");
      if (credential.hasValue("token")) {
        file.checkHeader(body, "serial_number", this.serialNumber);
      }
      fileToken = body.getString("file_token");
      secretRequest = body.getString("secret_request");
      secret = body.getBytes("secret");
    });
    if (!configured.isEnrollmentToken && !configured.token.equals(fileToken)) {
      fileToken = configured.token;
      saveState(
        Message.of("id", configured.id, "site", configured.site, "token", configured.token),
        "",
        new byte[0]
      );
    }
  }

  String getDeviceId() throws SplittuneException {
    return credential.hasValue("id") ? credential.getString("id") : serialNumber;
  }

  String getSite() throws SplittuneException {
    return credential.getString("site");
  }

  /** Returns the bearer token of the named request. */
  String getToken(String requestName) throws SplittuneException {
    return requestName.equals("enroll") ? configured.token : credential.getString("token");
  }

  /** Enrolls if that is needed, or finishes a renewal. Call it before any other request. */
  void obtainCredential(PoolClient client) throws IOException {
    if (isUnauthorized || !credential.hasValue("token")) {
      prepareSecret("enroll");
      Message request = Message.of("serial_number", serialNumber, "secret", secret);
      saveState(client.sendMessage("enroll", request.toBytes(), "credential"), "", new byte[0]);
      isUnauthorized = false;
      isUnusedEnrollment = true;
    } else if (secretRequest.equals("renew")) {
      saveState(
        client.sendMessage("renew", Message.of("secret", secret).toBytes(), "credential"),
        "",
        new byte[0]
      );
    }
  }

  /** The next obtainCredential renews the credential, also after a restart. */
  void startRenewal() throws IOException {
    if (credential.hasValue("token") && !isUnauthorized) {
      prepareSecret("renew");
    }
  }

  void recordAcceptance() {
    isUnusedEnrollment = false;
  }

  /** Returns whether enrolling again may help. The old credential stays until that succeeds. */
  boolean recordUnauthorized() {
    isUnauthorized =
      configured.isEnrollmentToken && credential.hasValue("token") && !isUnauthorized && !isUnusedEnrollment;
    return isUnauthorized;
  }

  /** It keeps the secret of another unfinished request, which the pool may have granted. */
  private void prepareSecret(String requestName) throws IOException {
    if (!secretRequest.equals(requestName)) {
      byte[] newSecret = new byte[SECRET_SIZE_BYTES];
      new SecureRandom().nextBytes(newSecret);
      saveState(credential, requestName, secret.length == 0 ? newSecret : secret);
    }
  }

  private void saveState(Message newCredential, String newRequest, byte[] newSecret) throws IOException {
    file.replaceFrames(
      Stream.of(
        Message.of(
          "format",
          FORMAT,
          "serial_number",
          serialNumber,
          "file_token",
          fileToken,
          "credential",
          newCredential,
          "secret_request",
          newRequest,
          "secret",
          newSecret
        )
      )
    );
    credential = newCredential;
    secretRequest = newRequest;
    secret = newSecret;
  }
}
