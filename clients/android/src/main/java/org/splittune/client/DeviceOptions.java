package org.splittune.client;

import java.io.File;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The options of a Device, which reads them when it is opened. */
public final class DeviceOptions {

  final File dataDirectory;
  final List<String> urls;
  final Credential credential;
  String serialNumber;
  BooleanSupplier mayTrain = () -> true;
  Consumer<Progress> listener = progress -> {};
  double stepIntervalSeconds = 3;
  File eventFile;
  boolean resetsOnDivergence;

  /**
   * @param urls the pool's URLs as https://HOST:PORT, separated by commas or whitespace
   * @param credential the content of a file of `splittune issue-enrollment-token` or of `splittune enroll`
   * @throws IllegalArgumentException if urls or credential is invalid
   */
  public DeviceOptions(File dataDirectory, String urls, String credential) {
    this.dataDirectory = Objects.requireNonNull(dataDirectory, "dataDirectory must not be null");
    if (urls == null || credential == null || urls.matches("[,\\s]*")) {
      throw new IllegalArgumentException((credential == null ? "credential" : "urls") + " is missing");
    }
    this.urls = Stream.of(urls.split("[,\\s]+"))
      .filter(url -> !url.isEmpty())
      .map(ServerList::normalizeUrl)
      .collect(Collectors.toList());
    this.credential = new Credential(credential);
  }

  /** An enrollment token requires it. It becomes the device's id. */
  public DeviceOptions setSerialNumber(String value) {
    serialNumber = value == null ? null : Note.normalizeText("serialNumber", value);
    return this;
  }

  /** Training asks it before each attempt, also of a download or a replay. A completion does not. */
  public DeviceOptions setMayTrain(BooleanSupplier callback) {
    mayTrain = Objects.requireNonNull(callback);
    return this;
  }

  /** The training thread calls it after each attempt, without holding a lock. */
  public DeviceOptions setProgressListener(Consumer<Progress> callback) {
    listener = Objects.requireNonNull(callback);
    return this;
  }

  /** At most one step starts in each interval. The default is 3 s. */
  public DeviceOptions setStepIntervalSeconds(double value) {
    if (!(value >= 0 && Double.isFinite(value))) {
      throw new IllegalArgumentException("stepIntervalSeconds=" + value + " must be finite and not negative");
    }
    stepIntervalSeconds = value;
    return this;
  }

  /**
   * Records requests and responses for `splittune verify`, without note text. It grows by about 1 kB a step.
   */
  public DeviceOptions setEventFile(File value) {
    eventFile = value;
    return this;
  }

  /**
   * If the pool lacks acks that the device holds, archives the ack log and adopts the pool's list. It is off
   * because that discards acked steps; turn it on after restoring a pool from a backup (journal/0037).
   */
  public DeviceOptions setResetOnDivergence(boolean value) {
    resetsOnDivergence = value;
    return this;
  }
}
