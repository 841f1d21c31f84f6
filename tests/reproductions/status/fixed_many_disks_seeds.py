#!/usr/bin/python3
"""K839, K901, K902, K917: the many-disks seeds that found these bugs have no violation.

With --control, the same seeds run with the standard faults.
"""

import sys

from campaign_support import run_seeds

SEEDS = (71000397, 71000555, 74010070, 74040174, 74060046, 74070181)

sys.exit(run_seeds(SEEDS, "many-disks", "standard", __doc__))
