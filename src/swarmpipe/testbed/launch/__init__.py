"""The launcher's process: prepares a run, starts a machine's nodes and performs the scenario's events."""
