"""What is collected from a stopped run: rebuilt weights, and the bundles of several machines."""
