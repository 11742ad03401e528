"""What a volunteer runs: a suitability check, and a worker under resource caps."""
