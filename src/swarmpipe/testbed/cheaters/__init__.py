"""Dishonest workers, as subclasses of the real components. Only the testbed imports them."""
