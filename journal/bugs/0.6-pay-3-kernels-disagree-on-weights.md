# AVX2 and AVX-512 computed different saved weights for the large presets (pay-3)

**Found by** an independent test of checks, flags and pay, which was the first to run the formats of `20b` on mixed kernels.

**How it showed.** With an AVX-512 referee and AVX2 workers, step 1 was never saved. In a mixed fleet, the AVX2 workers were penalized for their roots and earned almost nothing. The self-test passed on both.

**Cause.** A half-bit update omits seven of eight columns. For those, the vector loop of `sum_tiles` added +0, and its scalar tail added `0 * factor`, which is -0. Only the second keeps a weight of -0, and half of the initial gains are -0.
A row of 128 columns was one vector on AVX2 and all tail on AVX-512. The values were equal, but the root hashes the bits. Every comparison of builds used rows of other lengths, or no negative zeros.

**Fix.** The boundary between the two zeros is a parameter of the format, `BLOCK_SIZE = 8`, and no longer the vector width. The self-test covers each format at each remainder of a row, on zeros of both signs and subnormals.

Runs that 0.6.0 saved on AVX-512 have the other boundary in their roots, and nothing in the log says so. If a rebuilt step has another root, `SavedWeights` therefore looks for the last step that was summed with blocks of 16.
It recomputes only tiles whose shape and negative zeros allow a difference. Later steps use blocks of 8, so such a run trains on, on any CPU.

**Options that were rejected.**
- One zero everywhere is the cleaner definition, but changes the roots of the stored runs of every CPU. Blocks of 8 keep those of AVX2, Arm and the portable build.
- Initial gains of +0 leave the negative zeros of `initial_weights`.
- A run key for the block size needs a migration that can tell the kind of CPU, and a run whose referee was replaced has steps of both kinds.

**Cost.** The wire version is 7. A step that does not match its root is searched once more before it is rejected.

**Tests.** `tests/model/test_builds_agree.py` compares all builds on seeded shapes, every tile format and six kinds of extreme values, and the GPU emulator on the operations of a pass. On 0.6.0 it fails only for the half-bit sum, so it found no twin.
`tests/replication/test_signed_zeros.py` rebuilds and serves three histories whose roots 0.6.0 computed. `tests/model/test_mixed_kernels.py` trains real workers of four builds; on 0.6.0 it saves no step. Its referee has the fastest build, since a scenario cannot choose that.
