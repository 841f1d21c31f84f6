#!/usr/bin/python3
"""S9: a release is never undone (K763).

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((76301396,), "many-disks", "power-loss", __doc__))
