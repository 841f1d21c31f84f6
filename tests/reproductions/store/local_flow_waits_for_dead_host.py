#!/usr/bin/python3
"""R2: local_flow_without_copy_quota_misses, with a fourth host that is dead."""

from local_flow_without_copy_quota_misses import check_local_flow
from support import run_scenario

run_scenario(lambda context: check_local_flow(context, has_dead_host=True), __doc__)
