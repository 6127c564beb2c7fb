// Applies the operations on stdin to the weights of a front, and writes the resulting weights to stdout.
// The input has uint32 and float32 values: the tensor count, each tensor's row and column count, the base
// weights, and then operations. Each is a step count, a stream size, the coefficients and the streams, or
// else 0 and a decay factor.
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "updates.h"

static void* read_bytes(size_t size_bytes) {
    void* content = malloc(size_bytes);
    assert(fread(content, size_bytes, 1, stdin) == 1);
    return content;
}

static size_t count_weights(const uint32_t shape[2]) { return (shape[0] ? shape[0] : 1) * shape[1]; }

int main(void) {
    uint32_t tensor_count = *(uint32_t*)read_bytes(4), step_count;
    uint32_t (*shapes)[2] = read_bytes(8 * tensor_count);
    size_t weight_count = 0;
    for (size_t index = 0; index < tensor_count; index++) weight_count += count_weights(shapes[index]);
    float* base_weights = read_bytes(4 * weight_count);
    float* weights = memcpy(malloc(4 * weight_count), base_weights, 4 * weight_count);
    while (fread(&step_count, 4, 1, stdin) == 1) {
        if (step_count == 0) {
            decay_weights(weights, base_weights, weight_count, *(float*)read_bytes(4));
            continue;
        }
        StepBatch batch = {.step_count = step_count, .stream_size_bytes = *(uint32_t*)read_bytes(4)};
        batch.coefficients = read_bytes(4 * step_count);
        batch.streams = read_bytes(step_count * batch.stream_size_bytes);
        for (size_t index = 0, offset = 0, sign_offset = 0; index < tensor_count; index++) {
            assert(add_updates(weights + offset, shapes[index][0], shapes[index][1], sign_offset, &batch));
            offset += count_weights(shapes[index]);
            sign_offset += shapes[index][0] + shapes[index][1];
        }
    }
    return fwrite(weights, 4, weight_count, stdout) != weight_count;
}
