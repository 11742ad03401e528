"""Benchmarks and samples of a saved step, with lm-evaluation-harness."""
