#!/usr/bin/python3
"""K886: in one standard seed, a small gather fails after all faults have healed.

With --control, the seed runs with the power-loss faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((72251556,), "standard", "power-loss", __doc__))
