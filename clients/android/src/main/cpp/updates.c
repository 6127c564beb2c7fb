#include "updates.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>

enum {
    GROUP_STEP_COUNT = 8,
    PATTERN_COUNT = 1 << GROUP_STEP_COUNT,
    STRIP_COLUMN_COUNT = 32,  // The tables of a strip, 512 KiB at most, stay in the cache.
    // With fewer rows or steps, the tables cost more than they save.
    MIN_TABLE_ROW_COUNT = 128,
    MIN_TABLE_STEP_COUNT = 6,
    PREFETCH_ROW_COUNT = 8,
    CACHE_LINE_BYTES = 64,
};

static const float QUANTUM = 0x1p-24f;

// For each pattern of a row's signs in a group of steps, the sum of their updates in multiples of QUANTUM.
typedef int32_t SumTable[PATTERN_COUNT][STRIP_COLUMN_COUNT];

static bool is_negative(const StepBatch* batch, size_t step, size_t sign_index) {
    return batch->streams[step * batch->stream_size_bytes + sign_index / 8] >> sign_index % 8 & 1;
}

// Writes the update of a row with a positive sign.
static void compute_row_update(float* update, size_t count, const StepBatch* batch, size_t step,
                               size_t sign_offset) {
    const float values[2] = {batch->coefficients[step], -batch->coefficients[step]};
    for (size_t column = 0; column < count; column++)
        update[column] = values[is_negative(batch, step, sign_offset + column)];
}

static void add_row_update(float* restrict row, const float* restrict update, size_t count,
                           bool is_subtracted) {
    if (is_subtracted) {
        for (size_t column = 0; column < count; column++) row[column] -= update[column];
    } else {
        for (size_t column = 0; column < count; column++) row[column] += update[column];
    }
}

static bool add_updates_by_step(float* weights, size_t row_count, size_t column_count, size_t sign_offset,
                                const StepBatch* batch) {
    float* update = malloc(column_count * sizeof(float));
    if (!update) return false;
    for (size_t step = 0; step < batch->step_count; step++) {
        compute_row_update(update, column_count, batch, step, sign_offset + row_count);
        if (row_count == 0) add_row_update(weights, update, column_count, false);
        for (size_t row = 0; row < row_count; row++) {
            add_row_update(weights + row * column_count, update, column_count,
                           is_negative(batch, step, sign_offset + row));
        }
    }
    free(update);
    return true;
}

static void build_table(SumTable table, float (*updates)[STRIP_COLUMN_COUNT]) {
    for (size_t column = 0; column < STRIP_COLUMN_COUNT; column++) {
        table[0][column] = 0;
        for (size_t step = 0; step < GROUP_STEP_COUNT; step++)
            table[0][column] += (int32_t)(updates[step][column] / QUANTUM);
    }
    for (size_t step = 0; step < GROUP_STEP_COUNT; step++) {
        int32_t changes[STRIP_COLUMN_COUNT];
        for (size_t column = 0; column < STRIP_COLUMN_COUNT; column++)
            changes[column] = 2 * (int32_t)(updates[step][column] / QUANTUM);
        for (size_t pattern = 0, bit = (size_t)1 << step; pattern < bit; pattern++) {
            for (size_t column = 0; column < STRIP_COLUMN_COUNT; column++) {
                table[bit + pattern][column] = table[pattern][column] - changes[column];
            }
        }
    }
}

// Returns whether each weight is a multiple of QUANTUM with a magnitude of at most weight_limit, which is
// below 1.
static bool are_additions_exact(const float* weights, size_t count, float weight_limit) {
    int is_exact = 1;
    for (size_t index = 0; index < count; index++) {
        float magnitude = fabsf(weights[index]);
        // Below 0.5, the difference rounds to a multiple of QUANTUM. From 0.5 on, magnitude is one.
        float shifted = 1.0f - magnitude;
        is_exact &= (magnitude <= weight_limit) & (1.0f - shifted == magnitude);
    }
    return is_exact;
}

static void add_table_entries(float* strip, size_t count, SumTable* tables, const uint8_t* patterns,
                              size_t group_count) {
    // GCC does not vectorize the equivalent loops over scalars.
    typedef int32_t Vector __attribute__((vector_size(16), aligned(4), may_alias));
    enum { VECTOR_COUNT = STRIP_COLUMN_COUNT / 4 };
    Vector sums[VECTOR_COUNT] = {{0}};
    for (size_t group = 0; group < group_count; group++) {
        const Vector* entry = (const Vector*)tables[group][patterns[group]];
        for (size_t index = 0; index < VECTOR_COUNT; index++) sums[index] += entry[index];
    }
    for (size_t column = 0; column < count; column++)
        strip[column] += (float)((int32_t*)sums)[column] * QUANTUM;
}

// Where no addition rounds, their order does not matter, so one table entry replaces 8 additions
// (journal/1740).
static bool add_updates_by_table(float* weights, size_t row_count, size_t column_count, size_t sign_offset,
                                 const StepBatch* batch, float weight_limit) {
    size_t group_count = (batch->step_count + GROUP_STEP_COUNT - 1) / GROUP_STEP_COUNT;
    SumTable* tables = calloc(1, group_count * (sizeof(SumTable) + row_count));
    if (!tables) return false;
    uint8_t* patterns = (uint8_t*)(tables + group_count);  // [row_count, group_count]
    memset(patterns, 0, row_count * group_count);
    for (size_t row = 0; row < row_count; row++) {
        for (size_t step = 0; step < batch->step_count; step++) {
            patterns[row * group_count + step / GROUP_STEP_COUNT] |=
                is_negative(batch, step, sign_offset + row) << step % GROUP_STEP_COUNT;
        }
    }
    float updates[MAX_BATCH_STEP_COUNT][STRIP_COLUMN_COUNT] = {{0}};
    for (size_t start = 0; start < column_count; start += STRIP_COLUMN_COUNT) {
        size_t count = column_count - start < STRIP_COLUMN_COUNT ? column_count - start : STRIP_COLUMN_COUNT;
        for (size_t step = 0; step < batch->step_count; step++) {
            compute_row_update(updates[step], count, batch, step, sign_offset + row_count + start);
        }
        for (size_t group = 0; group < group_count; group++)
            build_table(tables[group], updates + group * GROUP_STEP_COUNT);
        for (size_t row = 0; row < row_count; row++) {
            float* strip = weights + row * column_count + start;
            if (row + PREFETCH_ROW_COUNT < row_count) {
                __builtin_prefetch(strip + PREFETCH_ROW_COUNT * column_count);
                __builtin_prefetch(strip + PREFETCH_ROW_COUNT * column_count + count - 1);
            }
            if (!are_additions_exact(strip, count, weight_limit)) {
                for (size_t step = 0; step < batch->step_count; step++) {
                    add_row_update(strip, updates[step], count, is_negative(batch, step, sign_offset + row));
                }
                continue;
            }
            add_table_entries(strip, count, tables, patterns + row * group_count, group_count);
        }
    }
    free(tables);
    return true;
}

bool add_updates(float* weights, size_t row_count, size_t column_count, size_t sign_offset,
                 const StepBatch* batch) {
    double weight_limit = 1;
    for (size_t step = 0; step < batch->step_count; step++) weight_limit -= fabs(batch->coefficients[step]);
    if (batch->step_count < MIN_TABLE_STEP_COUNT || row_count < MIN_TABLE_ROW_COUNT || weight_limit <= 0) {
        return add_updates_by_step(weights, row_count, column_count, sign_offset, batch);
    }
    return add_updates_by_table(weights, row_count, column_count, sign_offset, batch, (float)weight_limit);
}

void decay_weights(float* weights, const float* base_weights, size_t count, float factor) {
    for (size_t index = 0; index < count; index++) {
        weights[index] -= rintf((weights[index] - base_weights[index]) * factor) * QUANTUM;
    }
}
