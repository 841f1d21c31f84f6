#!/usr/bin/python3
"""B8, R3: seeds of the standard campaign (K989).

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((76524449, 76392669, 76463823), "standard", "power-loss", __doc__))
