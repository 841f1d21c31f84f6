#!/usr/bin/python3
"""K914: as restarted_lead_counts_replaced_daemon, but the replacement stores another attempt.

With --control, no other attempt is sent and the lead does not restart.
"""

from restarted_lead_counts_replaced_daemon import check_flow
from support import run_scenario

run_scenario(lambda cluster, options: check_flow(cluster, options, not options.control), __doc__)
