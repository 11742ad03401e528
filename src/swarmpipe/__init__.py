"""Pretraining of one language model on volunteer machines."""
