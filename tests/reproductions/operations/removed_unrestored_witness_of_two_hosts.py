#!/usr/bin/python3
"""K903: as removed_unrestored_witness_erases_later_coflows, where no other witness remains.

With --control, the host returns with its backup.
"""

from support import run_scenario
from unrestored_witness_erases_later_coflows import check_restore

run_scenario(lambda cluster, options: check_restore(cluster, options, True, host_count=2), __doc__)
