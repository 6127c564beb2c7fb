// The native methods of Front.java.
#include "jni_support.h"
#include "updates.h"

JNI_METHOD(void, Front, addUpdates)
(JNIEnv* env, jclass type, jobject weights, jint row_count, jint column_count, jint sign_offset,
 jint step_count, jfloatArray coefficient_array, jobject streams, jint stream_size_bytes) {
    float coefficients[MAX_BATCH_STEP_COUNT];
    (*env)->GetFloatArrayRegion(env, coefficient_array, 0, step_count, coefficients);
    StepBatch batch = {step_count, coefficients, (*env)->GetDirectBufferAddress(env, streams),
                       stream_size_bytes};
    if (!add_updates((*env)->GetDirectBufferAddress(env, weights), row_count, column_count, sign_offset,
                     &batch)) {
        throw_io_exception(env, "cannot allocate the buffers of an update");
    }
}

JNI_METHOD(void, Front, decayWeights)(JNIEnv* env, jclass type, jobject weights, jobject base_weights,
                                      jfloat factor) {
    decay_weights((*env)->GetDirectBufferAddress(env, weights),
                  (*env)->GetDirectBufferAddress(env, base_weights),
                  (*env)->GetDirectBufferCapacity(env, weights) / sizeof(float), factor);
}
