"""Pretraining of one language model on volunteer machines."""

import time

START_UNIX_TIME = time.time()  # The process can be much older, if a shell has replaced itself by this program.
