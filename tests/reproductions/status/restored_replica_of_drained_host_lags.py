#!/usr/bin/python3
"""K1565: in seed 1001999 of `durability`, lagging_witnesses stays 1 on a healthy cluster.

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((1001999,), "durability", "power-loss", __doc__))
