"""A stage on an NVIDIA GPU, with the bits of every CPU."""
