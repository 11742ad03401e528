"""The volunteer's process: one replica of one stage."""
