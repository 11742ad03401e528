"""Times averaging rounds of a full-size stage. See docs/design/large-stages.md."""
