# A replica that had dropped a second copy of a microbatch ended its repair

**Found by** a test for a lead from a review of the pipeline: a microbatch whose first successor is dead, and whose second aborts, stays open until its deadline.

**The lead itself is no bug.** The sender cannot tell whether the dead successor has forwarded the microbatch. If it has, the second copy loses its claim, and the first one's gradient still arrives.

**How it showed.** That gradient was lost nevertheless whenever the router chose the second successor as the substitute. All earlier stages then dropped their hops.

**Cause.** A replica refused every batch that it had opened before, to keep it out of two updates. Its abort said that the gradient was not needed, so the predecessor tried nobody else.

**Fix.** A repair is refused only for a batch that is open or has had a backward pass, and that refusal makes the predecessor try again.

**Cost.** A second table of recent batch ids in each replica.

**Test.** `test_hop_with_a_dead_first_successor_and_an_aborted_second_awaits_its_gradient`.
