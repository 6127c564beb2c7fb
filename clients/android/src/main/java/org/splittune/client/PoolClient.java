package org.splittune.client;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * The requests of the device protocol. A call makes one attempt and never sleeps. A rejection throws
 * SplittuneException with its cause, and any other failure RetryException, after selecting the next server.
 */
final class PoolClient {

  private static final List<String> STEP_REQUESTS = Arrays.asList("begin", "submit");
  private static final double MIN_TIMEOUT_SECONDS = 5;
  private static final double CONNECT_SECONDS = 1.5;
  private static final double INACTIVITY_HEARTBEAT_RATIO = 1.75;
  private static final double MAX_INACTIVITY_MULTIPLIER = 16;
  private static final double MAX_TIMEOUT_MULTIPLIER = 128;
  private static final double MIN_BACKOFF_SECONDS = 0.1;
  private static final double MAX_BACKOFF_SECONDS = 5;
  private static final int MAX_IMMEDIATE_RETRY_COUNT = 2;

  final HttpConnection connection;
  final ServerList servers;
  BooleanSupplier isCancelled = () -> false;
  private final Identity identity;
  private final EventLog events;
  private final Set<String> untrustedUrls = new HashSet<>();
  private boolean hasReachedPool; // From then on, a foreign certificate is a fault of the network.
  private double heartbeatSeconds = 1; // These two are those of the latest grant.
  private double ackTimeoutSeconds;
  private double timeoutMultiplier = 1; // It doubles with each timeout, and shrinks with each success.
  private double backoffSeconds;
  private int unavailableCount; // Since the last success.

  PoolClient(
    HttpConnection connection,
    ServerList servers,
    Identity identity,
    EventLog events,
    boolean hasReachedPool
  ) {
    this.connection = connection;
    this.servers = servers;
    this.identity = identity;
    this.events = events;
    this.hasReachedPool = hasReachedPool;
  }

  Message getJob() throws IOException {
    Message job = sendMessage("job", null, "job");
    if (job.getLong("protocol_version") != 1) {
      throw new SplittuneException(
        "unsupported",
        "the pool has protocol_version=" + job.getLong("protocol_version") + "; expected 1"
      );
    }
    identity.recordAcceptance();
    servers.setAnnouncedUrls(job.getStrings("server_urls"));
    return job;
  }

  /** Returns a response of one of expectedTypes. A null body selects GET. */
  Message sendMessage(String name, byte[] body, String... expectedTypes) throws IOException {
    HttpConnection.Request request = createRequest(name);
    request.body = body;
    if (STEP_REQUESTS.contains(name) || name.equals("job")) {
      request.headers.put("Prefer", "processing");
      request.headers.put("Connection", "direct");
      request.headers.put("Sent-Connection", "direct");
      request.totalSeconds =
        Math.max(MIN_TIMEOUT_SECONDS, name.equals("submit") ? ackTimeoutSeconds : 0) * timeoutMultiplier;
      request.inactivitySeconds =
        INACTIVITY_HEARTBEAT_RATIO
        * heartbeatSeconds
        * Math.min(timeoutMultiplier, MAX_INACTIVITY_MULTIPLIER);
    }
    HttpConnection.Response response = sendRequest(name, request);
    Message message = Message.decodeBytes(response.body);
    if (!Arrays.asList(expectedTypes).contains(message.getType())) {
      throw handleFailure(name, message, response.status);
    }
    recordSuccess();
    return message;
  }

  /** Returns between 1 and end - start bytes of a bundle file, from start on. */
  byte[] readRange(String fileName, long start, long end) throws IOException {
    String name = "bundle/" + fileName;
    HttpConnection.Request request = createRequest(name);
    request.headers.put("Range", "bytes=" + start + "-" + (end - 1));
    HttpConnection.Response response = sendRequest(name, request);
    if (response.status != 206 || response.body.length == 0 || response.body.length > end - start) {
      throw handleFailure(name, Message.decodeBytes(response.body), response.status);
    }
    recordSuccess();
    return response.body;
  }

  /** Adopts the grant's timeouts and upload server. */
  void acceptGrant(Message grant) throws SplittuneException {
    heartbeatSeconds = grant.getDouble("heartbeat_seconds");
    ackTimeoutSeconds = grant.getDouble("ack_timeout_seconds");
    if (grant.hasValue("upload_url")) {
      servers.selectUrl(grant.getString("upload_url"));
    }
  }

  /** Returns whether the next server has not failed recently. */
  boolean failOver() {
    connection.close(); // With a single URL, a load balancer selects the server of the new connection.
    return servers.failOver();
  }

  /** Its jittered delay starts at 0, and doubles with each failure. */
  RetryException createBackoff(String message) {
    double delaySeconds = backoffSeconds * ThreadLocalRandom.current().nextDouble();
    backoffSeconds = Math.min(Math.max(2 * backoffSeconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS);
    return new RetryException(message, delaySeconds, "");
  }

  private HttpConnection.Request createRequest(String name) throws SplittuneException {
    HttpConnection.Request request = new HttpConnection.Request();
    request.path = "/v1/" + name;
    request.headers.put("Authorization", "Bearer " + identity.getToken(name));
    request.connectSeconds = CONNECT_SECONDS * Math.min(timeoutMultiplier, MAX_INACTIVITY_MULTIPLIER);
    request.inactivitySeconds = MIN_TIMEOUT_SECONDS * timeoutMultiplier;
    return request;
  }

  private HttpConnection.Response sendRequest(String name, HttpConnection.Request request)
    throws IOException {
    String url = servers.getSelectedUrl();
    events.startRequest(name, url);
    try {
      return connection.sendRequest(url, request, isCancelled);
    } catch (IOException error) {
      String message = url + request.path + " failed: " + error;
      events.recordResponse("timeout", "message", message);
      if (isCancelled.getAsBoolean()) {
        throw new RetryException(message, 0, "");
      }
      if (error instanceof SocketTimeoutException) {
        timeoutMultiplier = Math.min(2 * timeoutMultiplier, MAX_TIMEOUT_MULTIPLIER);
      }
      if (error.getCause() instanceof CertificateException || error instanceof SSLPeerUnverifiedException) {
        untrustedUrls.add(url);
        if (!hasReachedPool && untrustedUrls.containsAll(servers.getUrls())) {
          untrustedUrls.clear();
          throw new SplittuneException(
            "untrusted_server",
            message + "; check that the credential belongs to this pool, and the device's clock"
          );
        }
      }
      failOver();
      throw createBackoff(message);
    }
  }

  private IOException handleFailure(String name, Message reply, int status) throws IOException {
    String source = servers.getSelectedUrl() + "/v1/" + name;
    if (reply.getType().equals("rejection")) {
      String cause = reply.getString("cause");
      events.recordResponse("rejection", "cause", cause, "message", reply.getString("message"));
      return new SplittuneException(
        cause,
        source + " rejected the request (" + cause + "): " + reply.getString("message")
      );
    }
    if (!reply.getType().equals("refusal")) {
      String message = source + " returned an unexpected body with status=" + status;
      events.recordResponse("timeout", "message", message);
      failOver();
      return createBackoff(message);
    }
    String cause = reply.getString("cause");
    double delaySeconds = reply.getDouble("retry_after_seconds");
    events.recordResponse("refusal", "cause", cause, "retry_after_seconds", delaySeconds);
    if (cause.equals("unavailable")) {
      reply.getStrings("unavailable_urls").forEach(servers::recordFailure);
      boolean hasOtherServer = failOver();
      delaySeconds = ++unavailableCount <= MAX_IMMEDIATE_RETRY_COUNT && hasOtherServer ? 0 : delaySeconds;
    } else if (cause.equals("overloaded") && !STEP_REQUESTS.contains(name)) {
      failOver();
    }
    delaySeconds *= 1 + 0.1 * ThreadLocalRandom.current().nextDouble();
    return new RetryException(source + " refused the request (" + cause + ")", delaySeconds, cause);
  }

  private void recordSuccess() {
    hasReachedPool = true;
    backoffSeconds = 0;
    unavailableCount = 0;
    timeoutMultiplier = Math.max(1, 0.9 * timeoutMultiplier);
  }
}
