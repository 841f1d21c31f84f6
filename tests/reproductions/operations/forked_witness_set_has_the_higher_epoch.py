#!/usr/bin/python3
"""K764: as restored_cluster_file_forks_witness_set, with no restart between backup and restore."""

from restored_cluster_file_forks_witness_set import check_restore
from support import run_scenario

run_scenario(lambda cluster, options: check_restore(cluster, options, False), __doc__)
