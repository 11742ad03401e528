"""The node processes that the launcher starts, with their shaped links and injected faults."""
