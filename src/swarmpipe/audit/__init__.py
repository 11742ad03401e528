"""Sampling, edges and the transition table of a check. No module performs I/O or reads a clock."""
