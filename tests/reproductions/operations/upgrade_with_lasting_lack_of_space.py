#!/usr/bin/python3
"""K911: as upgrade_without_space_leaves_facts_of_050, but the disk stays nearly full.

Needs root. With --control, the space is freed after the upgrade.
"""

from support import run_scenario
from upgrade_without_space_leaves_facts_of_050 import add_options, check_upgrade


def check_full_disk(cluster, options) -> str | None:
    frees_space, options.control = options.control, False
    return check_upgrade(cluster, options, frees_space)


run_scenario(check_full_disk, __doc__, add_options=add_options)
