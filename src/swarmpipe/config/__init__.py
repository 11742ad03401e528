"""The run configuration, grouped by component, and the presets."""
