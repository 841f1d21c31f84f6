#!/usr/bin/python3
"""K889: one durability seed restores the disk of a host whose only peer was drained and omitted.

With --control, the standard faults are used.
"""

import sys

from campaign_support import run_seeds

sys.exit(run_seeds((75800068,), "durability", "standard", __doc__))
