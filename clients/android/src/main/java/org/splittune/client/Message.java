package org.splittune.client;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.msgpack.core.MessageBufferPacker;
import org.msgpack.core.MessagePack;
import org.msgpack.core.MessagePackException;
import org.msgpack.value.Value;
import org.msgpack.value.ValueFactory;
import org.msgpack.value.ValueType;

/** A MessagePack map with string keys: a body of the protocol, or a record on disk. */
final class Message {

  static {
    // Selects the buffers that the library uses on Android. Its others crash a JVM on ARMv7 (journal/1740).
    System.setProperty("msgpack.universal-buffer", "true");
  }

  private final Map<Value, Value> fields;

  private Message(Map<Value, Value> fields) {
    this.fields = fields;
  }

  /**
   * Takes alternating keys and values: null, String, byte[], Boolean, Integer, Long, Float, Message or List.
   */
  static Message of(Object... keysAndValues) {
    Map<Value, Value> fields = new LinkedHashMap<>();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      fields.put(convertValue(keysAndValues[index]), convertValue(keysAndValues[index + 1]));
    }
    return new Message(fields);
  }

  /** Returns a message without keys unless content is a MessagePack map. */
  static Message decodeBytes(byte[] content) {
    try {
      boolean isMap = MessagePack.newDefaultUnpacker(content).getNextFormat().getValueType() == ValueType.MAP;
      return isMap
        ? new Message(MessagePack.newDefaultUnpacker(content).unpackValue().asMapValue().map())
        : of();
    } catch (IOException | MessagePackException error) {
      return of();
    }
  }

  byte[] toBytes() throws IOException {
    MessageBufferPacker packer = MessagePack.newDefaultBufferPacker();
    packer.packValue(convertValue(this));
    return packer.toByteArray();
  }

  /** Returns whether key is present and not nil. */
  boolean hasValue(String key) {
    Value value = fields.get(convertValue(key));
    return value != null && !value.isNilValue();
  }

  String getType() throws SplittuneException {
    return hasValue("type") ? getString("type") : "";
  }

  String getString(String key) throws SplittuneException {
    return getValue(key, ValueType.STRING).asStringValue().asString();
  }

  long getLong(String key) throws SplittuneException {
    return getValue(key, ValueType.INTEGER).asIntegerValue().toLong();
  }

  double getDouble(String key) throws SplittuneException {
    Value value = fields.get(convertValue(key));
    return value != null && value.isIntegerValue()
      ? getLong(key)
      : getValue(key, ValueType.FLOAT).asFloatValue().toDouble();
  }

  /** An absent value is false. */
  boolean getFlag(String key) throws SplittuneException {
    return hasValue(key) && getValue(key, ValueType.BOOLEAN).asBooleanValue().getBoolean();
  }

  /** An absent value is empty. */
  byte[] getBytes(String key) throws SplittuneException {
    return hasValue(key) ? getValue(key, ValueType.BINARY).asBinaryValue().asByteArray() : new byte[0];
  }

  Message getMessage(String key) throws SplittuneException {
    return new Message(getValue(key, ValueType.MAP).asMapValue().map());
  }

  List<String> getStrings(String key) throws SplittuneException {
    return streamArray(key)
      .map(value -> value.asStringValue().asString())
      .collect(Collectors.toList());
  }

  List<byte[]> getByteArrays(String key) throws SplittuneException {
    return streamArray(key)
      .map(value -> value.asBinaryValue().asByteArray())
      .collect(Collectors.toList());
  }

  List<Integer> getIntegers(String key) throws SplittuneException {
    return convertIntegers(streamArray(key));
  }

  List<List<Integer>> getIntegerLists(String key) throws SplittuneException {
    return streamArray(key)
      .map(value -> convertIntegers(value.asArrayValue().list().stream()))
      .collect(Collectors.toList());
  }

  List<Message> getMessages(String key) throws SplittuneException {
    return streamArray(key)
      .map(value -> new Message(value.asMapValue().map()))
      .collect(Collectors.toList());
  }

  /** An absent array is empty. */
  private Stream<Value> streamArray(String key) throws SplittuneException {
    return hasValue(key) ? getValue(key, ValueType.ARRAY).asArrayValue().list().stream() : Stream.empty();
  }

  private Value getValue(String key, ValueType type) throws SplittuneException {
    Value value = fields.get(convertValue(key));
    if (value == null || value.getValueType() != type) {
      throw new SplittuneException("invalid_message", "a message lacks the key " + key + " of type " + type);
    }
    return value;
  }

  private static List<Integer> convertIntegers(Stream<Value> values) {
    return values.map(value -> value.asIntegerValue().toInt()).collect(Collectors.toList());
  }

  private static Value convertValue(Object value) {
    if (value == null) {
      return ValueFactory.newNil();
    } else if (value instanceof String) {
      return ValueFactory.newString(Bytes.encodeText((String) value), true);
    } else if (value instanceof byte[]) {
      return ValueFactory.newBinary((byte[]) value, true);
    } else if (value instanceof Boolean) {
      return ValueFactory.newBoolean((Boolean) value);
    } else if (value instanceof Float) {
      return ValueFactory.newFloat((Float) value);
    } else if (value instanceof Message) {
      return ValueFactory.newMap(((Message) value).fields);
    } else if (value instanceof List) {
      return ValueFactory.newArray(
        ((List<?>) value)
          .stream()
          .map(Message::convertValue)
          .toArray(Value[]::new)
      );
    }
    return ValueFactory.newInteger(((Number) value).longValue());
  }
}
