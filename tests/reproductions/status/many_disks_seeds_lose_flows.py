#!/usr/bin/python3
"""K1063: in two seeds of `many-disks`, the checker reports an erased and an unreadable flow.

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((400204, 400945), "many-disks", "power-loss", __doc__))
