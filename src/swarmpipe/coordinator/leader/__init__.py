"""The leader: admission, leases, placement, flags and commits."""
