"""The interpreter of a test's build. It runs this source tree under another version, and each session has a hop.

Usage: emulated_build.py VERSION LABEL EXECUTABLE -I -m swarmpipe ARGUMENT...
"""

import importlib.metadata
import sys
from pathlib import Path

from swarmpipe.cli.main import main

if __name__ == "__main__":
    version, label, sys.executable = sys.argv[1:4]
    sys.argv[1:] = sys.argv[sys.argv.index("swarmpipe") + 1 :]
    get_version = importlib.metadata.version
    importlib.metadata.version = lambda name: version if name == "swarmpipe" else get_version(name)
    if "--launched" in sys.argv:
        from swarmpipe.worker.process import Worker

        Worker._count_passes = lambda _: (1, 1)
        Path(sys.argv[-1], "label").write_text(label)
    elif "run" in sys.argv:
        from swarmpipe.volunteer import launcher

        launcher.CHECK_INTERVAL_S = 0.3
    sys.exit(main())
