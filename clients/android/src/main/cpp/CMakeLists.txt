cmake_minimum_required(VERSION 3.22)
project(splittune C)

add_library(splittune SHARED front_jni.c graph_jni.c memory_jni.c updates.c)
file(STRINGS compile_flags.txt flags)
target_compile_options(splittune PRIVATE ${flags})
target_link_libraries(splittune PRIVATE dl m)
# Android 15 can have pages of 16 KiB.
target_link_options(splittune PRIVATE -Wl,-z,max-page-size=16384)
