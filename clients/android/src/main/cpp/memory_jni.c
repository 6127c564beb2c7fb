// The native methods of NativeMemory.java.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "jni_support.h"

static jobject wrap_mapping(JNIEnv* env, void* address, jint size_bytes) {
    if (address != MAP_FAILED) return (*env)->NewDirectByteBuffer(env, address, size_bytes);
    char message[128];
    snprintf(message, sizeof message, "cannot map %d bytes: %s", (int)size_bytes, strerror(errno));
    throw_io_exception(env, message);
    return NULL;
}

JNI_METHOD(jobject, NativeMemory, mapZeros)(JNIEnv* env, jclass type, jint size_bytes) {
    void* address = mmap(NULL, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
#ifdef MADV_HUGEPAGE
    if (address != MAP_FAILED) madvise(address, size_bytes, MADV_HUGEPAGE);
#endif
    return wrap_mapping(env, address, size_bytes);
}

JNI_METHOD(jobject, NativeMemory, mapFile)(JNIEnv* env, jclass type, jstring path, jint size_bytes) {
    const char* characters = (*env)->GetStringUTFChars(env, path, NULL);
    if (!characters) return NULL;
    int descriptor = open(characters, O_RDONLY | O_CLOEXEC);
    void* address =
        descriptor < 0 ? MAP_FAILED : mmap(NULL, size_bytes, PROT_READ, MAP_SHARED, descriptor, 0);
    jobject buffer = wrap_mapping(env, address, size_bytes);
    if (descriptor >= 0) close(descriptor);
    (*env)->ReleaseStringUTFChars(env, path, characters);
    return buffer;
}

JNI_METHOD(void, NativeMemory, releasePages)(JNIEnv* env, jclass type, jobject buffer) {
    size_t size_bytes = (*env)->GetDirectBufferCapacity(env, buffer);
    madvise((*env)->GetDirectBufferAddress(env, buffer), size_bytes, MADV_DONTNEED);
}

JNI_METHOD(void, NativeMemory, unmapBuffer)(JNIEnv* env, jclass type, jobject buffer) {
    munmap((*env)->GetDirectBufferAddress(env, buffer), (*env)->GetDirectBufferCapacity(env, buffer));
}
