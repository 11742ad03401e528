"""The CPU time and the event loop delays of the lab at 10,000 workers."""
