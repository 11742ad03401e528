"""A check of the five promises that was written from the documentation, without reading the implementation."""
