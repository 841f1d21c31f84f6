#!/usr/bin/python3
"""O10, Q14: long_gather_fails_others_at_restart, with gathers that take 6 s instead of 1.5 s."""

import functools

import support
from long_gather_fails_others_at_restart import run_scenario

support.run_reproduction(functools.partial(run_scenario, handler_seconds=b"6"), __doc__)
