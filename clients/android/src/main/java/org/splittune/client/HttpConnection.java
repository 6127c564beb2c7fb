package org.splittune.client;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;

/**
 * One keep-alive HTTPS connection. It uses HttpCore, since Android's HttpURLConnection and OkHttp do not
 * report each interim response, which heartbeats need.
 */
final class HttpConnection {

  static final class Request {

    String path;
    byte[] body; // Null selects GET.
    final Map<String, String> headers = new LinkedHashMap<>();
    double connectSeconds;
    double inactivitySeconds;
    double totalSeconds = Double.POSITIVE_INFINITY;
  }

  static final class Response {

    int status;
    byte[] body;
  }

  private static final int CHUNK_SIZE_BYTES = 1 << 14; // A TLS record.
  private static final int MAX_RESPONSE_SIZE_BYTES = 1 << 24;
  private static final int DNS_NAME_TYPE = 2; // Of a subject alternative name.
  private static final Http1Config CONFIGURATION = Http1Config.custom()
    .setBufferSize(2 * CHUNK_SIZE_BYTES)
    .setChunkSizeHint(2 * CHUNK_SIZE_BYTES) // Joins the headers and the body.
    .setMaxLineLength(CHUNK_SIZE_BYTES)
    .setMaxHeaderCount(64)
    .build();

  final AtomicLong sentBytes = new AtomicLong(); // Of bodies.
  final AtomicLong receivedBytes = new AtomicLong();
  private final SSLSocketFactory socketFactory;
  private String connectedUrl = "";
  private Socket socket; // The TCP socket, which can be closed during a write without blocking.
  private DefaultBHttpClientConnection stream;
  private double roundTripSeconds;

  HttpConnection(SSLSocketFactory socketFactory) {
    this.socketFactory = socketFactory;
  }

  /** Throws SocketTimeoutException after a timeout. The server may have executed a request that failed. */
  Response sendRequest(String url, Request request, BooleanSupplier isCancelled) throws IOException {
    boolean isReused = url.equals(connectedUrl);
    Watchdog watchdog = new Watchdog(isCancelled);
    try {
      if (!isReused) {
        openConnection(url, request.connectSeconds, watchdog);
      }
      watchdog.watchSocket(socket, request.inactivitySeconds + roundTripSeconds, request.totalSeconds);
      writeRequest(request, watchdog);
      return readResponse(watchdog);
    } catch (IOException | HttpException | CertificateException error) {
      close();
      if (watchdog.hasTimedOut()) {
        throw new SocketTimeoutException("timed out");
      }
      if (!isReused || isCancelled.getAsBoolean()) {
        throw error instanceof IOException ? (IOException) error : new IOException(error);
      }
    } finally {
      watchdog.close();
    }
    return sendRequest(url, request, isCancelled); // The server may have closed the idle connection.
  }

  void close() {
    connectedUrl = "";
    if (socket != null) {
      Watchdog.closeSocket(socket);
    }
  }

  private void openConnection(String url, double timeoutSeconds, Watchdog watchdog)
    throws IOException, HttpException, CertificateException {
    close();
    String authority = url.substring("https://".length());
    int port = Integer.parseInt(url.substring(url.lastIndexOf(':') + 1));
    InetSocketAddress proxy = findProxy(url);
    String host = proxy == null ? authority.substring(0, authority.lastIndexOf(':')) : proxy.getHostString();
    InetAddress[] addresses = InetAddress.getAllByName(host);
    // A retry may select another address of a name, such as one of a reachable family.
    InetAddress address = addresses[ThreadLocalRandom.current().nextInt(addresses.length)];
    socket = new Socket(Proxy.NO_PROXY);
    socket.setTcpNoDelay(true);
    watchdog.watchSocket(socket, timeoutSeconds, Double.POSITIVE_INFINITY);
    double startTime = Clock.getMonotonicSeconds();
    socket.connect(new InetSocketAddress(address, proxy == null ? port : proxy.getPort()));
    if (proxy != null) {
      openTunnel(authority);
    }
    roundTripSeconds = Clock.getMonotonicSeconds() - startTime;
    watchdog.recordActivity();
    SSLSocket tlsSocket = (SSLSocket) socketFactory.createSocket(socket, Credential.SERVER_NAME, port, true);
    tlsSocket.setEnabledProtocols(new String[] { "TLSv1.3" });
    tlsSocket.startHandshake();
    Collection<List<?>> names = (
      (X509Certificate) tlsSocket.getSession().getPeerCertificates()[0]
    ).getSubjectAlternativeNames();
    if (names == null || !names.contains(Arrays.asList(DNS_NAME_TYPE, Credential.SERVER_NAME))) {
      throw new SSLPeerUnverifiedException("the server's certificate is not for " + Credential.SERVER_NAME);
    }
    stream = new DefaultBHttpClientConnection(CONFIGURATION);
    stream.bind(tlsSocket);
    connectedUrl = url;
  }

  /** Returns the system's HTTP proxy for url, or null. */
  private static InetSocketAddress findProxy(String url) {
    ProxySelector selector = ProxySelector.getDefault();
    URI uri = URI.create(url);
    Proxy proxy = selector == null || uri.getHost() == null ? Proxy.NO_PROXY : selector.select(uri).get(0);
    return proxy.type() == Proxy.Type.HTTP ? (InetSocketAddress) proxy.address() : null;
  }

  private void openTunnel(String authority) throws IOException, HttpException {
    DefaultBHttpClientConnection tunnel = new DefaultBHttpClientConnection(CONFIGURATION);
    tunnel.bind(socket);
    ClassicHttpRequest request = new BasicClassicHttpRequest("CONNECT", null, null, authority);
    request.addHeader("Host", authority);
    tunnel.sendRequestHeader(request);
    tunnel.flush();
    int status = readHead(tunnel).getCode();
    if (status / 100 != 2) {
      throw new IOException("the proxy answered CONNECT with status=" + status);
    }
  }

  private void writeRequest(Request request, Watchdog watchdog) throws IOException, HttpException {
    byte[] body = request.body;
    ClassicHttpRequest head = new BasicClassicHttpRequest(body == null ? "GET" : "POST", request.path);
    head.addHeader("Host", connectedUrl.substring("https://".length()));
    request.headers.forEach(head::addHeader);
    if (body != null) {
      head.addHeader("Content-Type", "application/msgpack");
      head.addHeader("Content-Length", body.length);
      head.setEntity(
        new EntityTemplate(body.length, null, null, output -> {
          for (int offset = 0; offset < body.length; offset += CHUNK_SIZE_BYTES) {
            int count = Math.min(CHUNK_SIZE_BYTES, body.length - offset);
            output.write(body, offset, count);
            sentBytes.addAndGet(count);
            watchdog.recordActivity();
          }
        })
      );
    }
    stream.sendRequestHeader(head);
    if (body != null) {
      stream.sendRequestEntity(head);
    }
    stream.flush();
  }

  private Response readResponse(Watchdog watchdog) throws IOException, HttpException {
    ClassicHttpResponse head;
    do {
      head = readHead(stream);
      watchdog.recordActivity();
    } while (head.getCode() < 200);
    stream.receiveResponseEntity(head);
    InputStream input = head.getEntity().getContent();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    byte[] chunk = new byte[CHUNK_SIZE_BYTES];
    for (int count; (count = input.read(chunk)) >= 0; watchdog.recordActivity()) {
      body.write(chunk, 0, count);
      receivedBytes.addAndGet(count);
      if (body.size() > MAX_RESPONSE_SIZE_BYTES) {
        throw new IOException("the response has more than " + MAX_RESPONSE_SIZE_BYTES + " bytes");
      }
    }
    Response response = new Response();
    response.status = head.getCode();
    response.body = body.toByteArray();
    return response;
  }

  private static ClassicHttpResponse readHead(DefaultBHttpClientConnection connection)
    throws IOException, HttpException {
    ClassicHttpResponse head = connection.receiveResponseHeader();
    if (head == null) {
      throw new EOFException("the server closed the connection");
    }
    return head;
  }
}
