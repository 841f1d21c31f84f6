#!/usr/bin/python3
"""K888: in one many-disks seed, a Read reports a release that no job made.

With --control, the standard faults are used.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((74060013,), "many-disks", "standard", __doc__))
