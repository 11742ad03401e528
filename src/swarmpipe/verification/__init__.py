"""Replay of signed work, shared by auditors and the referee."""
