#!/usr/bin/python3
"""B3: replaced_daemon_returns_released_flow, with a first daemon that no datagram reaches (K1010).

Its Read must fail with `unavailable`, and name a silent host and the remedy. --control omits the
replacement, and the Read must then fail in the same way, and return the flow after the heal.
"""

from functools import partial

from replaced_daemon_returns_released_flow import check_read
from support import run_scenario

run_scenario(partial(check_read, is_isolated=True), __doc__)
