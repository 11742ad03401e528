"""Emulated training runs for choosing optimizer and compression settings."""
