# A leader that alone could not reach the bucket stayed the leader (store-3)

**Found by** an independent test of the store.

**How it showed.** A rollback waited for as long as the leader's route to the bucket failed, although two coordinators were healthy.

**Cause.** Only a failure to follow the log gave up the roles. In training, a lease that was ordered but not stored caused that by chance.

**Fix.** One of several coordinators gives up its roles once its probe of the store has failed for 6 s. The probe also puts the records of a failed append, so it notices a bucket that refuses only writes.

**Failed attempt.** The first version counted only failed appends. The leader reads the store's verdicts before it proposes a step, so it never got as far as an append, and the script still failed.

**Cost.** In an outage of the whole store, the coordinators of a paused run now stop serving too, as those of a training run did.

**Test.** `test_leader_that_cannot_store_its_records_reports_a_fault_until_it_can` in `tests/coordinator/test_replicated_log.py`.
