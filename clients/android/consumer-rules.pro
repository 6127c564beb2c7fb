# libsplittune.so finds these by name.
-keepclasseswithmembernames class org.splittune.client.* { native <methods>; }
# MessagePack selects its buffer class by reflection, and refers to classes that only a JVM has.
-keep class org.msgpack.core.buffer.** { *; }
-dontwarn sun.misc.**
-dontwarn sun.nio.ch.**
