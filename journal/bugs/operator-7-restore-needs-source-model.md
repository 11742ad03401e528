# A restore needed the model of `initial_weights`

**Found by** independent tests of the operator's tools and of datasets (as data-8).

**How it showed.** `admin restore` of a continued run failed once the source model was gone.

**Cause.** It parsed the run file and provisioned the lab as `init` does.

**Fix.** The run keys come from the log, and the file's fixed keys are only compared with them. No step 0 is stored.

**Cost.** A restored lab cannot roll back to step 0, like any other step before its backup.

**Test.** `test_restore_opens_no_initial_weights` in `tests/ledger/test_restore_inputs.py`.
