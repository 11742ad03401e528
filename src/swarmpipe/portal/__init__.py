"""The public process of a lab: the public page and signup. Its key can do nothing else."""
