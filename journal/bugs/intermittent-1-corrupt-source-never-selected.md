# A swarm test failed whenever no node selected its corrupt source

**Found by** a developer who repeated the swarm tests under load.

**How it showed.** `test_cheats_without_a_false_signature_are_harmless` failed in 3 of 3 runs on six shared cores: its `corrupt_snapshot` cheater had `dishonest_operation_count=0`.

**Cause.** That cheater cheats only when a node downloads chunks from it. An update of the tiny model is one request, which goes to the fastest of three random sources. Only a snapshot is spread over most sources, and the joiners download one only if step 8 is saved before they start. The product was correct.

**Fix.** Once the joiners start, the test downloads the latest step from that cheater alone, and asserts that the download fails. The scenario, its duration and all earlier assertions are unchanged.

**Cost.** One more download in the test.

**Test.** The same test, in `tests/verification/test_swarm.py`.
