#!/usr/bin/python3
"""B1: upgrade_adopts_swapped_directory, with a sender that loses its disk during the upgrade.

No host then records who received the flows (K4). So each Read must fail with `outcome_unknown`, and
return the directory's bytes with allow_unknown_status. With --control, the directories are not swapped,
and `coflow recover --assume-current` opens them. It needs --old-build-directory.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--erase-sender")
runpy.run_path(str(Path(__file__).with_name("upgrade_adopts_swapped_directory.py")))
