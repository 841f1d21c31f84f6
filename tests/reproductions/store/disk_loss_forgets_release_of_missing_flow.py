#!/usr/bin/python3
"""S9, R3: restart_forgets_release_of_missing_flow, but the receiver returns with an empty disk."""

from restart_forgets_release_of_missing_flow import check_release
from support import run_scenario

run_scenario(lambda context: check_release(context, replaces_disk=True), __doc__)
