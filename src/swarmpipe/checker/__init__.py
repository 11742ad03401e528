"""Checks the five promises in a run's log, ledger and evidence. The testbed adds rules that need its ground truth."""
