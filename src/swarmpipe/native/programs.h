/* Runs a recorded sequence of kernel calls. model/programs.py creates the tables, and keeps their buffers alive. */
#pragma once
#include "attention.h"
#include "layers.h"

#define SLOT_COUNT 7 /* the array arguments of run_program after the table */

/* In the order of KERNEL_NAMES in model/programs.py. */
static const Kernel PROGRAM_KERNELS[] = {
    run_multiply, run_attend, run_differentiate_attention, run_rotate_heads, run_normalize,
    run_differentiate_norm, run_apply_gate, run_differentiate_gate, run_compute_cross_entropy, run_gather_rows,
    run_add_rows, run_compact_values, run_copy_values, run_clear_values};

typedef struct {
    int64_t base_index, offset, row_count, column_count, row_stride, column_stride, item_size;
} RecordedArray;

typedef struct {
    int64_t kernel_index;
    RecordedArray arrays[4];
    double numbers[6];
} RecordedCall;

/* run_program(table, *slots, temporary_bytes). The two bases after the slots are the temporaries and address 0. */
KERNEL(run_program, "bifFfFFFn") {
    char *bases[SLOT_COUNT + 2] = {[SLOT_COUNT] = get_workspace(CONTEXT_WORKSPACE, numbers[0])};
    REQUIRE(bases[SLOT_COUNT] != NULL && arrays[0].column_count % sizeof(RecordedCall) == 0);
    for (int slot = 0; slot < SLOT_COUNT; slot++) bases[slot] = arrays[1 + slot].data;
    const RecordedCall *calls = arrays[0].data;
    for (const RecordedCall *call = calls; call < calls + arrays[0].column_count / sizeof *call; call++) {
        Array arguments[4];
        for (int index = 0; index < 4; index++) {
            RecordedArray a = call->arrays[index];
            void *data = (void *)((uintptr_t)bases[a.base_index] + a.offset);
            arguments[index] = (Array){data, a.row_count, a.column_count, a.row_stride, a.column_stride, a.item_size};
        }
        const char *error = PROGRAM_KERNELS[call->kernel_index](arguments, call->numbers);
        if (error) return error;
    }
    return NULL;
}
