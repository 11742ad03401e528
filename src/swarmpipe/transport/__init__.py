"""Authenticated connections, RPC, NAT traversal and the relay."""
