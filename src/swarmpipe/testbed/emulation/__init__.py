"""The [emulation] table: a small model trains with the costs of a large one, on a scaled clock."""
