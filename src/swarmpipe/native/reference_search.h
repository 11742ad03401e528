/* Selects the earlier rows whose weighted sum predicts a row, by orthogonal least squares on their Gram matrix.

   Rows are in units of their quantization steps. Every sum runs along one vector lane, so its order is fixed. */
#pragma once
#include "tensor_format.h"

#define FACTOR_ROW_COUNT (MAX_REFERENCE_COUNT + 2)
#define GRAM_TILE_ROWS (LANES == 16 ? 8 : 2)
#define NOISE_VARIANCE (1.0f / 12)
#define GRAM_RIDGE 0x1p-16f /* of a squared norm; it exceeds the rounding errors of the factorization */
#define STRIDE_PADDING 16
#define WEIGHT_COST_BITS 5  /* of a reference, beyond its index */

typedef struct {
    Size width, stride; /* stride exceeds the row count, so that a column does not map to one cache set */
    float *panels;  /* [row_count / CHUNK_ROWS][width][CHUNK_ROWS]: each chunk, transposed */
    float *gram;    /* [row_count][stride] */
    float *norms;   /* [row_count]: the diagonal, with the noise that the receiver's copy has */
    float *factors; /* [FACTOR_ROW_COUNT][stride], of one thread: rows of the Cholesky factor, then scratch */
} ReferenceSearch;

typedef struct {
    int count;
    int indices[MAX_REFERENCE_COUNT];
    float projections[MAX_REFERENCE_COUNT]; /* of the row on the orthonormalized references */
    float residual_variance;                /* noise included */
} References;

INLINE Size count_search_floats(Size width, Size row_count) {
    return row_count * width + (row_count + 1) * (row_count + STRIDE_PADDING);
}

INLINE ReferenceSearch create_reference_search(Size width, Size row_count, float *buffer) {
    Size stride = row_count + STRIDE_PADDING;
    float *gram = buffer + row_count * width, *norms = gram + row_count * stride;
    return (ReferenceSearch){width, stride, buffer, gram, norms};
}

/* Sets target[column_count][CHUNK_ROWS] to the transpose of source. */
static void transpose_chunk(const float *source, Size stride, Size column_count, float *target, Size target_stride) {
    for (int row = 0; row < CHUNK_ROWS; row += LANES)
        for (Size column = 0; column < column_count; column += LANES) {
            Vector block[LANES];
            UNROLL for (int lane = 0; lane < LANES; lane++)
                block[lane] = VECTOR_AT(source + (row + lane) * stride + column);
            transpose_block(block);
            UNROLL for (int lane = 0; lane < LANES; lane++)
                VECTOR_AT(target + (column + lane) * target_stride + row) = block[lane];
        }
}

/* Sets products[GRAM_TILE_ROWS][stride] to the products of that many rows of a panel with all rows of another. */
INLINE void multiply_search_panels(const float *rows, const float *panel, Size width, float *products, Size stride) {
    Vector sums[GRAM_TILE_ROWS][CHUNK_ROWS / LANES] = {{{0}}};
    for (Size offset = 0; offset < width * CHUNK_ROWS; offset += CHUNK_ROWS)
        UNROLL for (int row = 0; row < GRAM_TILE_ROWS; row++)
            UNROLL for (int part = 0; part < CHUNK_ROWS / LANES; part++) {
                Vector others = VECTOR_AT(panel + offset + part * LANES);
                sums[row][part] = multiply_add(broadcast(rows[offset + row]), others, sums[row][part]);
            }
    UNROLL for (int row = 0; row < GRAM_TILE_ROWS; row++)
        UNROLL for (int part = 0; part < CHUNK_ROWS / LANES; part++)
            VECTOR_AT(products + row * stride + part * LANES) = sums[row][part];
}

/* Fills the products of the chunk at `start` with itself and all earlier ones, on both sides of the diagonal. */
INLINE void extend_gram_matrix(ReferenceSearch search, int start) {
    Size width = search.width, stride = search.stride;
    for (int other = 0; other <= start; other += CHUNK_ROWS)
        for (int row = 0; row < CHUNK_ROWS; row += GRAM_TILE_ROWS)
            multiply_search_panels(search.panels + start * width + row, search.panels + other * width, width,
                                   search.gram + (start + row) * stride + other, stride);
    transpose_chunk(search.gram + start * stride, stride, start, search.gram + start, stride);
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
