# K25: one wrong bit of a GPU convicted its honest owner (partly fixed)

**Found by** the design of [the GPU's tests](../exact-gpu.md#faulty-cards), and shown with the emulator.

**How it showed.** One product had one wrong bit. The card passed its next sample, the worker signed the result, and an audit of that update failed.

**Cause.** The card was tested between its passes, and no test covered the work itself.

**Why the verdict cannot forgive it.** These were rejected by reasoning, and not built.

| Rule | Why not |
|---|---|
| The subject recomputes, and a true result acquits it | A forger can do that too, so forging would be free |
| A small deviation voids the update, and flags nobody | Each later product quantizes again, so one wrong bit soon moves values by whole quantization steps. A cheaper, approximate arithmetic does the same, and would then pay. A wrong exponent is not small either |
| Forgive each key's first mismatch | Each key could then forge about 50 updates at no cost |

A forger can sign exactly the bytes of a faulty machine, so any rule treats both alike. The fault must be found before the signature.

**Fix.** Computing everything twice had been rejected because it halves the card's rate. But a GPU worker waits for its uplink, so that rate is not the limit.
`run_kernel` now copies a kernel's outputs, runs it on the copies and on the originals, and compares them on the card. A difference sets a flag, which is read before each signature and after each replay; the worker then continues on the CPU.
The sample against the CPU remains for a lasting fault, which gives both runs the same wrong bits. It runs once before each signature, and no longer for 5% of a pass.

**Wrong guess.** The first version copied with `copy_values`, and passed the tests of the bits. That kernel rounds a subnormal bfloat16, so the unwritten half of a softmax would have differed on a real card, whose new memory holds anything. The emulator's holds NaN. The copy and the comparison now have kernels of their own, which round nothing.

**Cost,** for a hop of a middle stage of `20b`. **No real GPU has run this change.** The emulator and the translated PTX have.

| | Before | After |
|---|---|---|
| Launches (counted) | 828 | 3,816 |
| Host time with a driver that does nothing (measured once, on a shared core) | 33 ms | 54 ms |
| Bytes of the copies and comparisons (counted) | 0 | 59 GB |
| Floor on an RTX 3060 (projected) | 185 ms | 533 ms |
| Peak memory (counted). Attention now takes half of the heads at a time, or 8 GB would hold only two traces | 5.00 GB | 4.82 GB |
| Tokens/s of 4,008 GPUs at 40 Mbps (projected by `plan`, with 25,000 and 8,600 GFLOP/s) | 56,738 | 56,562 |

The card's energy and a referee's replay on a GPU grow like the floor. No CPU worker, step or format changes.

**Tests.** `tests/gpu/test_repeated_kernels.py`. It has the former expected failure, and flips a bit in every array that each kernel of a hop changes.

**What remains.** Both runs read the same memory, so a bit that flips while it is stored still reaches a signature, on a card or in a machine's own memory. So does a CPU's wrong bit, where a second run would halve the goodput.
`test_wrong_bit_in_memory_does_not_convict_the_owner` is an expected failure. A checksum for each allocation could cover the card, and was not tried.
