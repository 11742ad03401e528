"""The audit policy of a stage."""
