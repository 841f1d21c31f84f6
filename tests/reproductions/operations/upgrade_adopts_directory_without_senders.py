#!/usr/bin/python3
"""B1: upgrade_adopts_swapped_directory, with a sender that loses its disk during the upgrade.

No host then records who received the flows. It needs --old-build-directory.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--erase-sender")
runpy.run_path(str(Path(__file__).with_name("upgrade_adopts_swapped_directory.py")))
