"""A seeded simulation that runs the production coordinator and worker session in virtual time."""
