"""Credit as a deterministic function of the log."""
