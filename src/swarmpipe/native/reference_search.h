/* Selects the earlier rows whose weighted sum predicts a row, by orthogonal least squares on their Gram matrix.

   Rows are in units of their quantization steps. Every sum runs along one vector lane, so its order is fixed. */
#pragma once
#include "chunk_transform.h"

#define CONTEXT_INDEX_BITS 9
#define MAX_CONTEXT_ROWS (1 << CONTEXT_INDEX_BITS)
#define MAX_REFERENCE_COUNT 64
#define NOISE_VARIANCE (1.0f / 12)
#define GRAM_RIDGE 0x1p-16f /* of a squared norm; it exceeds the rounding errors of the factorization */
#define STRIDE_PADDING 16
#define WEIGHT_COST_BITS 5  /* of a reference, beyond its index */

typedef struct {
    Size width, stride; /* stride exceeds the row count, so that a column does not map to one cache set */
    float *panels;  /* [row_count / CHUNK_ROWS][width][CHUNK_ROWS]: each chunk, transposed */
    float *gram;    /* [row_count][stride] */
    float *norms;   /* [row_count]: the diagonal, with the noise that the receiver's copy has */
    float *factors; /* [MAX_REFERENCE_COUNT + 2][stride]: rows of the Cholesky factor, then scratch */
} ReferenceSearch;

typedef struct {
    int count;
    int indices[MAX_REFERENCE_COUNT];
    float projections[MAX_REFERENCE_COUNT]; /* of the row on the orthonormalized references */
    float residual_variance;                /* noise included */
} References;

INLINE Size count_search_floats(Size width, Size row_count) {
    return row_count * width + (row_count + MAX_REFERENCE_COUNT + 3) * (row_count + STRIDE_PADDING);
}

INLINE ReferenceSearch create_reference_search(Size width, Size row_count, float *buffer) {
    Size stride = row_count + STRIDE_PADDING;
    float *gram = buffer + row_count * width, *norms = gram + row_count * stride;
    return (ReferenceSearch){width, stride, buffer, gram, norms, norms + stride};
}

INLINE int count_index_bits(int row_index) { return row_index > 1 ? 32 - __builtin_clz(row_index - 1) : 0; }

/* Sets products[4][stride] to the products of four rows with the rows of a panel. */
INLINE void multiply_panel(const float *rows, const float *panel, Size width, float *products, Size stride) {
    float sums[4][CHUNK_ROWS] = {0};
    for (Size column = 0; column < width; column++)
        for (int row = 0; row < 4; row++)
            for (int lane = 0; lane < CHUNK_ROWS; lane++)
                sums[row][lane] += rows[row * width + column] * panel[column * CHUNK_ROWS + lane];
    for (int row = 0; row < 4; row++) memcpy(products + row * stride, sums[row], sizeof sums[row]);
}

/* Extends the Gram matrix by rows[CHUNK_ROWS][width], which get the indices from `start` on. */
INLINE void add_search_chunk(ReferenceSearch search, const float *rows, int start) {
    Size width = search.width, stride = search.stride;
    float *panel = search.panels + start * width;
    for (Size column = 0; column < width; column++)
        for (int row = 0; row < CHUNK_ROWS; row++) panel[column * CHUNK_ROWS + row] = rows[row * width + column];
    for (int other = 0; other <= start; other += CHUNK_ROWS)
        for (int row = 0; row < CHUNK_ROWS; row += 4)
            multiply_panel(rows + row * width, search.panels + other * width, width,
                           search.gram + (start + row) * stride + other, stride);
    for (int other = 0; other < start; other++)
        for (int row = start; row < start + CHUNK_ROWS; row++)
            search.gram[other * stride + row] = search.gram[row * stride + other];
    for (int row = start; row < start + CHUNK_ROWS; row++)
        search.norms[row] = search.gram[row * stride + row] * (1 + GRAM_RIDGE) + width * NOISE_VARIANCE;
}

/* Returns the candidate with the largest product^2 / norm. Its index rides in the low bits of that ratio. */
INLINE int find_best_candidate(const float *products, const float *norms, int count) {
    int32_t best = 0;
    for (int32_t index = 0; index < count; index++) {
        int32_t key = (get_float_bits(products[index] * products[index] / norms[index]) & -MAX_CONTEXT_ROWS) | index;
        best = key > best ? key : best;
    }
    return best & (MAX_CONTEXT_ROWS - 1);
}

/* Adds references while each saves more bits than it costs. */
INLINE void select_references(ReferenceSearch search, int row_index, References *references) {
    Size stride = search.stride;
    int count = round_up(row_index, 16); /* the padding has infinite norms */
    float *restrict products = search.factors + MAX_REFERENCE_COUNT * stride, *restrict norms = products + stride;
    for (int index = 0; index < count; index++) {
        products[index] = search.gram[row_index * stride + index];
        norms[index] = index < row_index ? search.norms[index] : INFINITY;
    }
    float energy = search.norms[row_index], cost = 1.386f * (count_index_bits(row_index) + WEIGHT_COST_BITS);
    float min_share = cost / (search.width + cost / 2); /* about 1 - exp(-cost / width) */
    int rank = 0;
    for (; rank < MIN(row_index, MAX_REFERENCE_COUNT); rank++) {
        int best = find_best_candidate(products, norms, count);
        float inverse = 1 / sqrtf(norms[best]), projection = products[best] * inverse, gain = projection * projection;
        if (!(gain > min_share * energy && gain < energy)) break;
        float *restrict factor = search.factors + rank * stride;
        for (int index = 0; index < count; index++) factor[index] = search.gram[best * stride + index];
        factor[best] = search.norms[best];
        for (int earlier = 0; earlier < rank; earlier++) {
            const float *restrict other = search.factors + earlier * stride;
            for (int index = 0; index < count; index++) factor[index] -= other[best] * other[index];
        }
        for (int index = 0; index < count; index++) {
            factor[index] *= inverse;
            products[index] -= projection * factor[index];
            norms[index] -= factor[index] * factor[index];
        }
        norms[best] = INFINITY, energy -= gain;
        references->indices[rank] = best, references->projections[rank] = projection;
    }
    references->count = rank, references->residual_variance = energy / search.width;
}

/* Returns the least-squares weight of reference `rank`, given the weights of the later references. */
INLINE float solve_weight(ReferenceSearch search, const References *references, const float *weights, int rank) {
    const float *factor = search.factors + rank * search.stride;
    float projection = references->projections[rank];
    for (int later = rank + 1; later < references->count; later++)
        projection -= factor[references->indices[later]] * weights[later];
    return projection / factor[references->indices[rank]];
}
