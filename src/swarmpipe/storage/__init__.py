"""Durable files: blobs, checkpoints and the ordered log."""
