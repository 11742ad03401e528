# r-pipe-1: a predecessor could make a replica upload one gradient 29 times

**Found by** a review of the fix of [scale-2](0.6-scale-2-refused-repair-is-final.md), with the production state machines in virtual time. It was not shown on real processes.

**How it showed.** A replica of the first stage refused each gradient, and answered `CheckHop` with "complete" four times in five. Its successor uploaded the gradient 29 times, where 0.6.0 stops at six. The cheater could use the first copy.

**Cause.** An unanswered check schedules a retry, and each of the six retries began a new count of six uploads.

**Fix.** A hop counts all uploads of its gradient, and schedules no retry after six. The retry under way can add six for each receiver.

**Cost.** None for a stall or a cut, whose retries upload nothing until a receiver answers.

**Test.** `tests/worker/test_gradient_sender.py`.

**What remains.** A successor that refuses both its gradient and the relayed copy makes its predecessor upload up to seven repairs, of two tensors each.
