#!/usr/bin/python3
"""K2, K839: three seeds of the simulator's many-disks campaign have violations that are not exempt.

With --control, the same seeds run with the standard faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((71000397, 71000555, 71001062), "many-disks", "standard", __doc__))
