"""Local and multi-machine swarms, faults, cheaters and the promise checker."""
