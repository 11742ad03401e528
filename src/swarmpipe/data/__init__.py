"""Tokenizing, shards and batch indexing."""
