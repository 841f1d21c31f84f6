#!/usr/bin/python3
"""K1061: a restored replica of a drained host keeps lagging_witnesses above 0.

--control has other faults.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((200199,), "durability", "power-loss", __doc__))
