#!/usr/bin/python3
"""K1561: in seed 1014570 of `standard`, a sender keeps sending for a coflow that has ended.

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((1014570,), "standard", "power-loss", __doc__))
