"""The lab's replicated object store, which holds everything durable."""
