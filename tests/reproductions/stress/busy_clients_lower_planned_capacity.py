#!/usr/bin/env python3
"""R8, R12: one user's requests make a host plan with too low a rate for another user's replies.

This is many_busy_clients_starve_the_link.py with replies of 100 KB, or 10 MB a second.
"""

import functools

from many_busy_clients_starve_the_link import check_promise
from support import run_reproduction

run_reproduction(functools.partial(check_promise, reply_size=100_000), __doc__)
