"""Local etcd members for runs with 3 or 5 coordinators."""
