# A repeated `admin rollback` rolled the run back again many steps later (history-3)

**Found by** an independent check of the record of all clients' requests.

**How it showed.** The repeated command returned with success. Four steps later, its delayed copy made another rollback.

**Cause.** A request for the rollback that was already in progress succeeded without an entry, so nothing in the log decided its copy.

**Fix.** That success is logged with the id of the command too, as a `CommandRefused` without a rejection. `volunteer appeal` had the same mistake, and now has an id that the appeal keeps.

**Test.** `tests/testbed/test_lagging_log_cases.py::test_copy_of_any_decided_command_has_no_later_effect` and `tests/operations/test_delayed_appeal.py`.
