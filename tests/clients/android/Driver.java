package org.splittune.client;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.FloatBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.splittune.client.tokenizer.Tokenizer;

/**
 * Lets Python call the library. Each line of stdin is [target, method, arguments...], where the target is a
 * device's index, or null for this class. Each line of stdout has the result or the error. Byte arrays are
 * hexadecimal.
 */
public final class Driver {

  private static final Gson GSON = new GsonBuilder()
    .serializeNulls()
    .serializeSpecialFloatingPointValues()
    .create();
  private static final List<Device> DEVICES = new ArrayList<>();
  private static final List<String> REPORTED_STATES = Collections.synchronizedList(new ArrayList<>());
  private static volatile long remainingPermissionCount;

  public static void main(String[] arguments) throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    PrintStream output = new PrintStream(System.out, true, "UTF-8");
    for (String line; (line = input.readLine()) != null; ) {
      Map<String, Object> reply = new HashMap<>();
      try {
        reply.put("result", callMethod(JsonParser.parseString(line).getAsJsonArray()));
      } catch (ReflectiveOperationException error) {
        Throwable cause = error.getCause() == null ? error : error.getCause();
        cause.printStackTrace();
        reply.put("error", describeError(cause));
      }
      output.println(GSON.toJson(reply));
    }
  }

  public static int openDevice(String directory, String urls, String credential, JsonObject settings)
    throws IOException {
    REPORTED_STATES.clear();
    remainingPermissionCount = Long.MAX_VALUE;
    DeviceOptions options = new DeviceOptions(new File(directory), urls, credential)
      .setStepIntervalSeconds(
        settings.has("interval_seconds") ? settings.get("interval_seconds").getAsDouble() : 0
      )
      .setSerialNumber(settings.has("serial_number") ? settings.get("serial_number").getAsString() : null)
      .setEventFile(settings.has("event_file") ? new File(settings.get("event_file").getAsString()) : null)
      .setResetOnDivergence(settings.has("resets_on_divergence"))
      .setMayTrain(() -> remainingPermissionCount-- > 0)
      .setProgressListener(progress -> REPORTED_STATES.add(progress.state.name()));
    DEVICES.add(new Device(options));
    return DEVICES.size() - 1;
  }

  /** The mayTrain callback returns true this many more times. */
  public static void allowAttempts(long count) {
    remainingPermissionCount = count;
  }

  public static List<String> getReportedStates() {
    return new ArrayList<>(REPORTED_STATES);
  }

  public static int train(int deviceIndex, int maxStepCount) throws IOException {
    return DEVICES.get(deviceIndex).train(maxStepCount, () -> false);
  }

  public static Map<String, Object> getProgress(int deviceIndex) {
    Progress progress = DEVICES.get(deviceIndex).getProgress();
    Map<String, Object> fields = new HashMap<>();
    fields.put("state", progress.state);
    fields.put("error", progress.error == null ? null : describeError(progress.error));
    fields.put("step_count", progress.stepCount);
    fields.put("missing_bytes", progress.missingBytes);
    fields.put("sent_bytes", progress.sentBytes);
    return fields;
  }

  /**
   * Returns the ids of each text, the decoded text of those ids, and the decoded text of each list of
   * idLists.
   */
  public static Object[] runTokenizer(String path, List<String> texts, List<List<Integer>> idLists)
    throws IOException {
    Tokenizer tokenizer = new Tokenizer(Files.newBufferedReader(Paths.get(path)));
    List<List<Integer>> ids = texts.stream().map(tokenizer::encodeText).collect(Collectors.toList());
    return new Object[] {
      ids,
      ids.stream().map(tokenizer::decodeTokens).toArray(),
      idLists.stream().map(tokenizer::decodeTokens).toArray(),
    };
  }

  /**
   * Replays scalars on a bundle's base weights, in calls of up to groupSize acks. Returns the chain hash and
   * the digest.
   */
  public static String[] replayScalars(
    String manifestPath,
    String weightsPath,
    String deviceId,
    float[] scalars,
    int groupSize
  ) throws IOException {
    Manifest manifest = new Manifest(
      JsonParser.parseReader(Files.newBufferedReader(Paths.get(manifestPath))).getAsJsonObject()
    );
    try (Resources resources = new Resources()) {
      AckLog log = new AckLog(
        Files.createTempDirectory(Paths.get(manifestPath).getParent(), "log"),
        manifest,
        deviceId
      );
      Front front = new Front(
        manifest,
        new BaseWeights(new CheckedFile(Paths.get(weightsPath), resources), resources),
        log,
        resources
      );
      front.loadBase();
      while (log.getStepCount() < scalars.length) {
        List<Message> records = new ArrayList<>();
        for (int index = log.getStepCount(); index < scalars.length && records.size() < groupSize; index++) {
          records.add(
            AckLog.createRecord(
              Hashes.deriveSeed(manifest.jobId, deviceId, index + 1),
              scalars[index],
              new byte[0]
            )
          );
        }
        log.appendRecords(records);
        while (front.getStepCount() < log.getStepCount()) {
          front.replayBatch();
        }
      }
      return new String[] { Hex.toHexString(log.computeChainHash(scalars.length)), front.computeDigest() };
    }
  }

  /** passes are float32 values. Returns plus and minus. */
  public static Object[] encodePasses(String passes, int hiddenSize, String encoding) {
    FloatBuffer values = Bytes.wrapArray(Hex.decode(passes)).asFloatBuffer();
    return Stream.of(Encodings.encodePasses(values, hiddenSize, encoding))
      .map(Hex::toHexString)
      .toArray();
  }

  public static int[] decodeAllHalves() {
    int[] bits = new int[1 << 16];
    Arrays.setAll(bits, half -> Float.floatToRawIntBits(Encodings.decodeHalf((short) half)));
    return bits;
  }

  public static String hashPayload(String encodedPayload) throws IOException {
    return Hex.toHexString(Hashes.hashPayload(Message.decodeBytes(Hex.decode(encodedPayload))));
  }

  public static String deriveSegmentKey(String text, String id, int segmentIndex) {
    return Long.toUnsignedString(Hashes.deriveSegmentKey(Hashes.deriveTextKey(text, id), segmentIndex));
  }

  public static String maskNoteKey(String key, String secret, long seed) {
    byte[] keys = Bytes.encodeLongs(Long.parseUnsignedLong(key));
    return Hex.toHexString(Hashes.maskNoteKeys(keys, Hex.decode(secret), seed));
  }

  private static Object callMethod(JsonArray call) throws ReflectiveOperationException {
    Object target = call.get(0).isJsonNull() ? null : DEVICES.get(call.get(0).getAsInt());
    for (java.lang.reflect.Method method : (target == null ? Driver.class : Device.class).getMethods()) {
      if (
        method.getName().equals(call.get(1).getAsString())
        && method.getParameterCount() == call.size() - 2
        && (call.size() != 3 || call.get(2).isJsonObject() == (method.getParameterTypes()[0] == Map.class))
      ) {
        Object[] values = new Object[method.getParameterCount()];
        Arrays.setAll(values, index ->
          GSON.fromJson(call.get(index + 2), method.getGenericParameterTypes()[index])
        );
        return method.invoke(target, values);
      }
    }
    throw new NoSuchMethodException(call.get(1).getAsString());
  }

  private static String describeError(Throwable error) {
    return (
      (error instanceof SplittuneException
        ? ((SplittuneException) error).getCode()
        : error.getClass().getSimpleName())
      + ": "
      + error.getMessage()
    );
  }
}
