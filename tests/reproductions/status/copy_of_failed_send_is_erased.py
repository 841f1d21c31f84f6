#!/usr/bin/python3
"""K1060: a holder erases the copy that a failed Send has written again.

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((201143,), "durability", "power-loss", __doc__))
