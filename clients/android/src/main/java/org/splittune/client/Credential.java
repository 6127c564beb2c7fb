package org.splittune.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** The JSON of `splittune enroll` or of `splittune issue-enrollment-token`. */
final class Credential {

  static final String SERVER_NAME = "pool.splittune.internal";

  final String id;
  final String site;
  final String token;
  final boolean isEnrollmentToken;
  final SSLSocketFactory socketFactory; // Trusts only the pool's CA.

  /** Throws IllegalArgumentException, whose message omits the token. */
  Credential(String json) {
    JsonObject fields;
    try {
      fields = JsonParser.parseString(json).getAsJsonObject();
    } catch (RuntimeException error) {
      throw new IllegalArgumentException("credential is not a JSON object; pass the content of the file");
    }
    getField(fields, "format_version", "1");
    isEnrollmentToken = getField(fields, "role", "device|enrollment").equals("enrollment");
    id = getField(fields, "id", ".+");
    site = getField(fields, "site", ".*");
    token = getField(fields, "token", "[!-~]+");
    try {
      InputStream pem = new ByteArrayInputStream(
        Bytes.encodeText(getField(fields, "ca_certificate", "(?s).+"))
      );
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry("pool", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, trust.getTrustManagers(), null);
      socketFactory = context.getSocketFactory();
    } catch (GeneralSecurityException | IOException error) {
      throw new IllegalArgumentException(
        "the credential's ca_certificate is invalid: " + error.getMessage(),
        error
      );
    }
  }

  private static String getField(JsonObject fields, String name, String regex) {
    JsonElement value = fields.get(name);
    if (value == null || !value.isJsonPrimitive() || !value.getAsString().matches(regex)) {
      throw new IllegalArgumentException(
        "the credential's " + name + " is missing or does not match " + regex
      );
    }
    return value.getAsString();
  }
}
