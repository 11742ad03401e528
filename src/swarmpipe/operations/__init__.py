"""What the operator does: configure, start, administer, back up and restore a run."""
