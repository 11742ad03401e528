"""The status page and Prometheus metrics."""
