"""The supervisor of a stage: sessions, wiring and averaging rounds."""
