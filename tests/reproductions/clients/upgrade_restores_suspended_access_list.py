#!/usr/bin/python3
"""Q11: upgrade_restores_old_access_list, with the 0.5.0 process suspended during the restart.

--previous-build-directory names a build of 0.5.0.
"""

import functools

from support import run_reproduction
from upgrade_restores_old_access_list import run_scenario

run_reproduction(functools.partial(run_scenario, suspends_old_process=True), __doc__)
