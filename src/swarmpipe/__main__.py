"""Runs the command as `python -m swarmpipe`."""

import sys

from swarmpipe.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
