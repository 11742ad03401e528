"""The durations that all roles share. Those that depend on the run are multiples of heartbeat_timeout_s, the step
interval or the round trip; docs/reference/timeouts.md lists them."""

RESEND_INTERVAL_S = 1.0  # of a message that its sender repeats until the log shows its effect
REQUEST_TIMEOUT_S = 5.0  # of a small request to a live peer; it covers the SYN retransmissions after 1 and 3 s
ANONYMOUS_TIMEOUT_S = 2 * REQUEST_TIMEOUT_S  # of a volunteer's request without a session, which may pass a relay
EVIDENCE_TIMEOUT_S = 180.0  # for a few megabytes from a worker; a silent subject occupies a referee no longer
LAB_TIMEOUT_S = 6.0  # until the log or the store counts as unreachable; longer than an election in etcd
MAX_BACKOFF_S = 4.0  # between a worker's attempts to reach the lab
SILENCE_FRACTION = 0.625  # of heartbeat_timeout_s, so that a silent peer is replaced before any session expires
