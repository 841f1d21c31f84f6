#!/usr/bin/python3
"""O5: a seed of the durability campaign leaves `lagging_witnesses` above 0 (K1933).

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((45000119,), "durability", "standard", __doc__))
