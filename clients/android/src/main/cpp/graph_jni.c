// The native methods of Graph.java.
#include <dlfcn.h>
#include <stdbool.h>
#include <stdlib.h>

#include "jni_support.h"
#include "onnx_api.h"

// These last as long as the process.
static const OrtApi* api;
static OrtEnv* environment;
static OrtMemoryInfo* memory_info;
static OrtRunOptions* shrinking_options;

// Returns whether status is a success. Otherwise it throws.
static bool check_status(JNIEnv* env, OrtStatus* status) {
    if (!status) return true;
    throw_io_exception(env, api->GetErrorMessage(status));
    api->ReleaseStatus(status);
    return false;
}

static bool load_runtime(JNIEnv* env) {
    setenv("ORT_DISABLE_TELEMETRY", "1", 0);  // Official builds upload telemetry by default.
    void* library = dlopen("libonnxruntime.so", RTLD_NOW);
    const OrtApiBase* (*get_api_base)(void) = library ? dlsym(library, "OrtGetApiBase") : NULL;
    if (!get_api_base || !(api = get_api_base()->GetApi(ORT_API_VERSION))) {
        throw_io_exception(env, get_api_base ? "libonnxruntime.so is older than release 1.17" : dlerror());
        return false;
    }
    return check_status(env,
                        api->CreateCpuMemoryInfo(ORT_DEVICE_ALLOCATOR, ORT_MEM_TYPE_DEFAULT, &memory_info)) &&
           check_status(env, api->CreateRunOptions(&shrinking_options)) &&
           check_status(env, api->AddRunConfigEntry(shrinking_options, "memory.enable_memory_arena_shrinkage",
                                                    "cpu:0")) &&
           check_status(env, api->CreateEnv(ORT_LOGGING_LEVEL_ERROR, "splittune", &environment));
}

JNI_METHOD(jlong, Graph, createSession)(JNIEnv* env, jclass type, jobject model) {
    OrtSessionOptions* options = NULL;
    OrtSession* session = NULL;
    if (!(environment || load_runtime(env)) || !check_status(env, api->CreateSessionOptions(&options)))
        return 0;
    // A memory pattern would cache one allocation plan for each token count.
    if (check_status(env, api->SetIntraOpNumThreads(options, 1)) &&
        check_status(env, api->DisableMemPattern(options))) {
        const void* content = (*env)->GetDirectBufferAddress(env, model);
        size_t size_bytes = (*env)->GetDirectBufferCapacity(env, model);
        check_status(env, api->CreateSessionFromArray(environment, content, size_bytes, options, &session));
    }
    api->ReleaseSessionOptions(options);
    return (intptr_t)session;
}

JNI_METHOD(void, Graph, releaseSession)(JNIEnv* env, jclass type, jlong session) {
    api->ReleaseSession((OrtSession*)(intptr_t)session);
}

JNI_METHOD(jlong, Graph, createValue)(JNIEnv* env, jclass type, jobject buffer, jint element_type,
                                      jlongArray shape) {
    jsize rank = (*env)->GetArrayLength(env, shape);
    jlong dimensions[rank];
    (*env)->GetLongArrayRegion(env, shape, 0, rank, dimensions);
    void* content = (*env)->GetDirectBufferAddress(env, buffer);
    size_t size_bytes = (*env)->GetDirectBufferCapacity(env, buffer);
    OrtValue* value = NULL;
    check_status(
        env, api->CreateTensorWithDataAsOrtValue(memory_info, content, size_bytes, (const int64_t*)dimensions,
                                                 rank, element_type, &value));
    return (intptr_t)value;
}

JNI_METHOD(void, Graph, releaseValue)(JNIEnv* env, jclass type, jlong value) {
    api->ReleaseValue((OrtValue*)(intptr_t)value);
}

JNI_METHOD(void, Graph, runSession)
(JNIEnv* env, jclass type, jlong session, jbyteArray joined_names, jlongArray value_handles,
 jboolean shrinks_arena) {
    jsize count = (*env)->GetArrayLength(env, value_handles),
          names_size = (*env)->GetArrayLength(env, joined_names);
    jlong handles[count];
    char characters[names_size];
    (*env)->GetLongArrayRegion(env, value_handles, 0, count, handles);
    (*env)->GetByteArrayRegion(env, joined_names, 0, names_size, (jbyte*)characters);
    const char *names[count], *next_name = characters;
    OrtValue* values[count];
    for (jsize index = 0; index < count; index++) {
        values[index] = (OrtValue*)(intptr_t)handles[index];
        names[index] = next_name;
        while (*next_name++) continue;
    }
    check_status(env, api->Run((OrtSession*)(intptr_t)session, shrinks_arena ? shrinking_options : NULL,
                               names + 1, (const OrtValue* const*)values + 1, count - 1, names, 1, values));
}
