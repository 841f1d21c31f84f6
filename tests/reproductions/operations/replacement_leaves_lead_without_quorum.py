#!/usr/bin/python3
"""replacement_loses_accepted_manifest on six hosts.

The restarted lead then lacks a quorum, and may be unavailable until the paused hosts resume.
"""

from functools import partial

from replacement_loses_accepted_manifest import add_options, check_flow
from support import run_scenario

run_scenario(partial(check_flow, hosts=range(6)), __doc__, add_options=add_options)
