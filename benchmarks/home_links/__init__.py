"""Benchmarks on kernel links with packet loss, jitter and a modem's buffer. They require root."""
