# After a clock step, `retire-keys` left the replaced key valid

**Found by** an independent test with wrong clocks.

**How it showed.** A key that was issued while the clock was an hour ahead still created a trusted invite after its successor had been installed and `retire-keys` had succeeded.

**Cause.** A key's generation was the time of its issue, and a retirement refused only lower generations.

**Fix.** Generations are divided into epochs. A key is issued in the epoch that its node's latest retirement began. A retirement refuses all generations up to the end of the running key's epoch,
except that key itself, which the entry names. The keys of earlier releases are in epoch 0, and their stored retirements keep their effect.

**Cost.** Format: the field `kept_key` of `KeysRetired`, and one of `RunState`, so the first start replays the log. A key from a coordinator's directory whose log lacks the latest retirement is refused.

**Test.** `test_retirement_keeps_only_the_running_key_whatever_the_clock_said` in `tests/cli/test_key_ownership.py`.
