package org.splittune.client;

import java.io.IOException;
import java.net.IDN;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The configured URLs, which stay, and those that the pool last announced, which are saved. */
final class ServerList {

  private static final double AVOID_SECONDS = 30;

  private final List<String> configuredUrls;
  private final FrameFile file;
  private final Map<String, Double> failureTimes = new HashMap<>();
  private List<String> announcedUrls = Collections.emptyList();
  private String selectedUrl;

  ServerList(List<String> configuredUrls, Path path) throws IOException {
    this.configuredUrls = configuredUrls;
    selectedUrl = configuredUrls.get(ThreadLocalRandom.current().nextInt(configuredUrls.size()));
    file = new FrameFile(path);
    file.readFrames(body -> announcedUrls = body.getStrings("urls"));
  }

  /** Returns url as https://HOST:PORT. Throws IllegalArgumentException. */
  static String normalizeUrl(String url) {
    Matcher matcher = Pattern.compile(
      "(?i)\\s*(?:https://)?([\\w\\p{L}.-]+|\\[[\\w:.]+\\])(?::(\\d{1,5}))?/*\\s*"
    ).matcher(url);
    int port = !matcher.matches() ? 0 : matcher.group(2) == null ? 443 : Integer.parseInt(matcher.group(2));
    if (port < 1 || port > 65535) {
      throw new IllegalArgumentException("url=" + url + " must have the form https://HOST:PORT");
    }
    return "https://" + IDN.toASCII(matcher.group(1)) + ":" + port;
  }

  String getSelectedUrl() {
    return selectedUrl;
  }

  void selectUrl(String url) {
    selectedUrl = normalizeUrl(url);
  }

  Set<String> getUrls() {
    Set<String> urls = new LinkedHashSet<>(configuredUrls);
    urls.addAll(announcedUrls);
    return urls;
  }

  void setAnnouncedUrls(List<String> urls) throws IOException {
    List<String> normalized = urls
      .stream()
      .map(ServerList::normalizeUrl)
      .sorted()
      .collect(Collectors.toList());
    if (!normalized.equals(announcedUrls)) {
      file.replaceFrames(Stream.of(Message.of("urls", normalized)));
      announcedUrls = normalized;
      failureTimes.keySet().retainAll(getUrls());
    }
  }

  void recordFailure(String url) {
    failureTimes.put(normalizeUrl(url), Clock.getMonotonicSeconds());
  }

  /**
   * Selects a random server without a recent failure and returns true, or else the one with the oldest
   * failure.
   */
  boolean failOver() {
    recordFailure(selectedUrl);
    double recentTime = Clock.getMonotonicSeconds() - AVOID_SECONDS;
    List<String> urls = new ArrayList<>(getUrls());
    Collections.shuffle(urls);
    selectedUrl = Collections.min(
      urls,
      Comparator.comparingDouble(url -> Math.max(failureTimes.getOrDefault(url, recentTime), recentTime))
    );
    return failureTimes.getOrDefault(selectedUrl, recentTime) <= recentTime;
  }
}
