"""The stateless local optimizer and the outer optimizer, tile by tile."""
