# A pair can delay a save, and a holder can withhold a state (K68, K69; open)

**Found by** [a review of the tiles' verification](../tile-attacks.md). Both were reproduced again, and no fix was built.

**K68.** In an emulated stage of six, an auditor that passes late and a partner that stalls the referee lengthen one save from 1.7 to 8.1 s. About 3.5 s of that are fixed margins, which a time scale of 50 magnifies.
Each of the two attempts gets the time of its bytes at half the median uplink, because the aggregator has over an eighth of the stage. The shorter deadline of wide stages would [omit honest aggregators](../pilot-saves.md#replays-that-expired) there.

**K69.** A holder that serves no state is never blamed, and a state that only it has restarts from zero after three steps. A score by pairs needs three failing accounts in several steps, and the states are gone by then.
The supervisor forwards the states of a suspended holder, so it could observe those failures itself.

**Tests.** Both are expected failures in `tests/known_bugs/test_round_delays.py`.
