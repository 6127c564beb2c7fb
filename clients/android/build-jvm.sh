#!/bin/sh
# Build the library for a JVM on this Linux machine, without Android's tools.
# Usage: build-jvm.sh OUTPUT_DIRECTORY ONNX_RUNTIME_LIBRARY [JAVA_FILE...], with the dependencies' jars in CLASSPATH.
set -eu

sources=$(dirname "$0")/src/main output_directory=$1 runtime_library=$2
shift 2
java_home=$(java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.home = //p')

mkdir -p "$output_directory"
javac -J-XX:TieredStopAtLevel=1 --release 8 -encoding UTF-8 -Xlint:all,-options,-path -d "$output_directory" \
    "$sources"/java/org/splittune/client/*.java "$sources"/java/org/splittune/client/*/*.java "$@"
# Android's x86_64 ABI has SSE4.2 too. The library finds libonnxruntime.so in its own directory.
"${CC:-cc}" @"$sources/cpp/compile_flags.txt" $([ "$(uname -m)" != x86_64 ] || echo -msse4.2) -shared -fPIC \
    -I"$java_home/include" -I"$java_home/include/linux" -Wl,-rpath,'$ORIGIN' \
    -o "$output_directory/libsplittune.so" "$sources"/cpp/*.c -ldl -lm
ln -sf "$(realpath "$runtime_library")" "$output_directory/libonnxruntime.so"
