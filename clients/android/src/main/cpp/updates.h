// The float32 arithmetic of the update rule in docs/protocol.md. Compile with -ffp-contract=off.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { MAX_BATCH_STEP_COUNT = 128 };

typedef struct {
    size_t step_count;          // At most MAX_BATCH_STEP_COUNT.
    const float* coefficients;  // [step_count]; nonzero multiples of 2^-24.
    const uint8_t* streams;     // [step_count, stream_size_bytes]; the direction stream of each step.
    size_t stream_size_bytes;
} StepBatch;

// Applies the steps in order to a tensor whose signs start at sign_offset. A vector has row_count 0.
// Returns false, with the weights unchanged, if an allocation fails.
bool add_updates(float* weights, size_t row_count, size_t column_count, size_t sign_offset,
                 const StepBatch* batch);

void decay_weights(float* weights, const float* base_weights, size_t count, float factor);
