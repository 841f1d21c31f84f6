#!/usr/bin/python3
"""K887: in two durability seeds, lagging_witnesses stays at 1 after all faults have healed.

With --control, the standard faults are used.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((74030091, 74070101), "durability", "standard", __doc__))
