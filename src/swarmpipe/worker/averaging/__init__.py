"""The parts of one replica's round of averaging. worker/averager.py connects them to the network."""
