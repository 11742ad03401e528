# A worker switched to a release that had been replaced

**Found by** an independent test of the clients (clients-13).

**How it showed.** 0.6.1 was staged. Its replacement could not be downloaded, and the worker switched to 0.6.1.

**Cause.** The launcher kept its staged release after any failed check.

**Fix.** The staged release is the result of the latest check and nothing else, and a switch needs a check that started after the drain. The random delay of a release survives failed checks, so a flaky server does not postpone it for good.

**Cost.** A release that is withdrawn between two checks can cost one drain.

**Tests.** `test_replaced_release_is_dropped_even_if_its_successor_is_unusable` and `test_release_is_verified_again_after_the_drain`.
