"""The checker's rules that need the testbed's ground truth: who cheated, and what each node did and stored."""
