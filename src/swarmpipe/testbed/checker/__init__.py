"""Verifies the five promises from a run's records, without the decision code of the coordinator or the ledger."""
