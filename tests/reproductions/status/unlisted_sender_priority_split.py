#!/usr/bin/python3
"""B8: a receiver that lacks CPU time keeps an unlisted sender at the normal priority.

As starved_receiver_priority_split.py, but Open does not name the slow receiver's sender.
"""

import functools

from starved_receiver_priority_split import run_scenario
from support import run_reproduction

run_reproduction(__doc__, functools.partial(run_scenario, is_sender_listed=False))
