"""Llama stages, their parameter layout and the Hugging Face export."""
