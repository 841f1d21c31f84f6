#!/usr/bin/python3
"""K1233: in seed 710400 of `failure-domains`, a flow is unrepaired 32 s after the loss of a rack.

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((710400,), "failure-domains", "power-loss", __doc__))
