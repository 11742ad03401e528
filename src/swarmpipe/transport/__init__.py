"""Authenticated connections, prioritized RPC, NAT traversal and the relay."""
