"""Signs and publishes the builds that volunteers install."""
