"""Estimates of memory, traffic and time for a run that has not started."""
