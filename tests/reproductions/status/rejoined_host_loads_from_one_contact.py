#!/usr/bin/python3
"""K1620: seeds 910960 and 911904 of `shards` have no violation.

In each, a joiner gives up its id, and so does the contact from which it first loads the directory.
--control has no joiners.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((910960, 911904), "shards", "standard", __doc__))
