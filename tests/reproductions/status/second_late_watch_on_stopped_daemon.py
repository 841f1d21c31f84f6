#!/usr/bin/python3
"""B6: late_watch_on_stopped_daemon, in a job that has watched an earlier coflow of the lead."""

import functools

from late_watch_on_stopped_daemon import run_scenario
from support import run_reproduction

run_reproduction(__doc__, functools.partial(run_scenario, has_earlier_watch=True))
