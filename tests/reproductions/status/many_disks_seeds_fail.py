#!/usr/bin/python3
"""K2: some seeds of the simulator's many-disks campaign have violations that are not exempt.

With --control, the same seeds run with the standard faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((71001062, 75050073, 75120192, 75650077), "many-disks", "standard", __doc__))
