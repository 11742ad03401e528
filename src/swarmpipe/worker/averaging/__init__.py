"""The parts of one replica's round of averaging. worker/averaging/averager.py connects them to the network."""
