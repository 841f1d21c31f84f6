#!/usr/bin/python3
"""Promises S21 and B1, beyond the fault model: a confirmed MoveReceiver holds.

These are the steps of old_disks_undo_move.py, but every other host restarts too, and the new receiver
stays down until the Send to the old one has ended. --control keeps the current disks.
"""

import functools

import support
from old_disks_undo_move import run_scenario

support.run_scenario(
    functools.partial(run_scenario, stops_informed_hosts=True), support.create_parser(__doc__)
)
