"""The lab's process that hosts the leader and the stage supervisors."""
