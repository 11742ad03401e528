"""The lab's process that replays disputed work and scores held-out data."""
