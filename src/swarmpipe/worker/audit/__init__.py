"""The evidence that a replica keeps for its audits."""
