"""Quantizers for activations and weight tiles."""
