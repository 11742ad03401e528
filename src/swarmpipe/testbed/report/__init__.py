"""report.json, from the ground truth, the events of the nodes and the log."""
