# The repetition of an interrupted payout said that nothing was paid (history-4)

**Found by** an independent check of the record of all clients' requests.

**How it showed.** The command was killed after its last entry. Its repetition said "must be a new file ...; nothing was paid", although the file was the logged payout 1.

**Cause.** The request was compared with the latest payout only while its file was unconfirmed.

**Fix.** If the existing file is the latest payout, the message says so. The command still exits 1: it cannot tell a repetition from a monthly script that reuses the name, which would pay the old file again after an exit of 0.

**Test.** `tests/ledger/test_payouts.py::test_repetition_of_a_complete_payout_says_that_it_is_logged`.
