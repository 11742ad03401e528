"""The testbed in virtual time: the production processes in one interpreter, with a seed that fixes every event."""
