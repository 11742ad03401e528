"""The run log: its entries, the state they determine, and a verified local copy."""
