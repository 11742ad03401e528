"""Times averaging rounds of a full-size stage. See docs/large-stages.md."""
