#!/usr/bin/python3
"""K971: in one long-outages seed, a gather misses after the faults have healed.

With --control, the seed runs with the power-loss faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((75520053,), "long-outages", "power-loss", __doc__))
