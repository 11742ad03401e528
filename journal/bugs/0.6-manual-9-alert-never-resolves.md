# manual-9: the end of an alert was not posted across a restart or a failover

**Found by** an independent test that followed the manual.

**How it showed.** The coordinator that had posted an alert restarted within a minute of its end, and the webhook never got `resolved`.

**Cause.** Only that process's memory had the open incidents.

**Fix.** A coordinator writes their kinds to `incidents.json` before it posts, and posts their ends after a restart. A follower remembers the kinds that it has seen for two minutes after their end, and posts that end if it has become the leader.

**Not chosen.** Posting the end of every kind at each change of the leader would send 14 messages to a chat. A log entry cannot be written during the alerts that matter most.

**Cost.** One small write at the start and at the end of an incident. After a failover, an end can be posted twice.

**Tests.** `test_webhook_gets_the_end_of_an_alert_after_a_restart` and `test_next_leader_posts_the_end_of_a_recent_alert` in `tests/dashboard/test_monitoring.py`. The first was an expected failure whose two notifiers shared nothing, and now gives them one file.

**What remains.** If a restart hides a stall for over a minute (pages-d1), its alert is posted as resolved, and then as firing again.
