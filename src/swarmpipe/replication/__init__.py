"""Holding, downloading and advancing the saved weights of a stage."""
