#!/usr/bin/python3
"""K903: a host is declared removed during the restore of a cluster, and returns with its disk.

With --control, it returns with its backup.
"""

from support import run_scenario
from unrestored_witness_erases_later_coflows import check_restore

run_scenario(lambda cluster, options: check_restore(cluster, options, True), __doc__)
