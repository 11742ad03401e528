"""The functions that apply a log's entries to a RunState, by subject."""
