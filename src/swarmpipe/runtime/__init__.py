"""What every process shares: the event loop, tasks, signals, events, errors and formatting."""
