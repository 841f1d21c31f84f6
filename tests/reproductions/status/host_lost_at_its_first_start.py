#!/usr/bin/python3
"""K1062: a host that is lost during its first start can need `coflow recover`.

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((302046,), "membership", "power-loss", __doc__))
