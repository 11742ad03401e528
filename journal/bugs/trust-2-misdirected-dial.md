# A worker that registered the coordinator's address blocked `admin finish`

**Found by** an independent test of the trust boundary.

**How it showed.** With one such worker that served no evidence, `admin finish` still waited after 150 s, and the referee had made 7,693 attempts.

**Cause.** The referee dialled the address, completed the TLS handshake with the coordinator, and closed for the wrong node id. The coordinator took the close for the loss of the
referee, and restarted the deadlines of all its checks. It also preferred the misdirected connection while that was open.

**Fix.** A dialler checks the node id before it sends the last flight of its handshake, so the wrong node never has a connection. Ignoring unused connections at the coordinator
would have left the preference, and the same effect on workers.

**Cost.** None.

**Test.** `test_dial_for_another_node_id_is_never_a_connection_of_the_node_that_answers` in `tests/transport/test_connection_setup.py`.
