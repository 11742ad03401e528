"""The `swarmpipe` command."""
