// The entries of ONNX Runtime's C API that this library calls.
//
// PyPI's package has the shared library without onnxruntime_c_api.h. The function table is a stable ABI:
// releases only append to it. An entry's first argument is its index in `struct OrtApi` (journal/1740).
#pragma once

#include <stddef.h>
#include <stdint.h>

enum {
    ORT_API_VERSION = 17,
    ORT_LOGGING_LEVEL_ERROR = 3,
    ORT_DEVICE_ALLOCATOR = 0,
    ORT_MEM_TYPE_DEFAULT = 0
};

typedef struct OrtEnv OrtEnv;
typedef struct OrtMemoryInfo OrtMemoryInfo;
typedef struct OrtRunOptions OrtRunOptions;
typedef struct OrtSession OrtSession;
typedef struct OrtSessionOptions OrtSessionOptions;
typedef struct OrtStatus OrtStatus;
typedef struct OrtValue OrtValue;

#define ORT_ENTRY(index, result, name, ...) \
    struct {                                \
        void* before_##name[index];         \
        result (*name)(__VA_ARGS__);        \
    }

typedef union {
    ORT_ENTRY(2, const char*, GetErrorMessage, const OrtStatus*);
    ORT_ENTRY(3, OrtStatus*, CreateEnv, int, const char*, OrtEnv**);
    ORT_ENTRY(8, OrtStatus*, CreateSessionFromArray, const OrtEnv*, const void*, size_t,
              const OrtSessionOptions*, OrtSession**);
    ORT_ENTRY(9, OrtStatus*, Run, OrtSession*, const OrtRunOptions*, const char* const*,
              const OrtValue* const*, size_t, const char* const*, size_t, OrtValue**);
    ORT_ENTRY(10, OrtStatus*, CreateSessionOptions, OrtSessionOptions**);
    ORT_ENTRY(17, OrtStatus*, DisableMemPattern, OrtSessionOptions*);
    ORT_ENTRY(24, OrtStatus*, SetIntraOpNumThreads, OrtSessionOptions*, int);
    ORT_ENTRY(39, OrtStatus*, CreateRunOptions, OrtRunOptions**);
    ORT_ENTRY(49, OrtStatus*, CreateTensorWithDataAsOrtValue, const OrtMemoryInfo*, void*, size_t,
              const int64_t*, size_t, int, OrtValue**);
    ORT_ENTRY(69, OrtStatus*, CreateCpuMemoryInfo, int, int, OrtMemoryInfo**);
    ORT_ENTRY(93, void, ReleaseStatus, OrtStatus*);
    ORT_ENTRY(95, void, ReleaseSession, OrtSession*);
    ORT_ENTRY(96, void, ReleaseValue, OrtValue*);
    ORT_ENTRY(100, void, ReleaseSessionOptions, OrtSessionOptions*);
    ORT_ENTRY(165, OrtStatus*, AddRunConfigEntry, OrtRunOptions*, const char*, const char*);
} OrtApi;

typedef struct {
    const OrtApi* (*GetApi)(uint32_t version);
} OrtApiBase;
