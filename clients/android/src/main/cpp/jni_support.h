#pragma once

#include <jni.h>

#define JNI_METHOD(result, class_name, name) \
    JNIEXPORT result JNICALL Java_org_splittune_client_##class_name##_##name

static inline void throw_io_exception(JNIEnv* env, const char* message) {
    jclass exception_class = (*env)->FindClass(env, "java/io/IOException");
    if (exception_class) (*env)->ThrowNew(env, exception_class, message);
}
