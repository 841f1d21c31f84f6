#!/usr/bin/python3
"""K975: of three hosts, one that returns after a deputy's election needs both others to commit.

Host 0 is paused for 17 s, and host 2 is isolated just before it resumes. --control has no pause.
"""

import os
import sys

path = os.path.join(os.path.dirname(__file__), "one_way_partition_stops_three_hosts.py")
os.execv(sys.executable, [sys.executable, "-B", path, "--fault", "elected", *sys.argv[1:]])
