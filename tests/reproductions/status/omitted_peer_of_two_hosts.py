#!/usr/bin/python3
"""S3, S9: a cluster file lowers no quorum (K988).

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((76236644, 76366734), "durability", "power-loss", __doc__))
