# The leader logged a deposed supervisor's audits

**Found by** an independent test of recorded histories.

**How it showed.** After a frozen supervisor resumed, honest workers lost 170 to 6,088 credits as `expired`.

**Cause.** The leader accepted `RecordAudits` and `StagePrepared` from any coordinator. The workers had released what their new supervisor did not list.

**Fix.** The leader accepts both only from the stage's current supervisor, and drops what it holds when the roles change. `Register` carries the log length of the worker's previous supervisor, and one with a shorter log refuses it, so a deposed supervisor cannot release evidence either. A restore starts a new session object, whose length is 0.

**Cost.** Supervisors repeat their messages after a change of roles, as they already did. Two fields on the wire. A running worker refuses a lab whose log was rewound under the same keys, until it restarts.

**Test.** `tests/coordinator/test_deposed_supervisor.py`.
