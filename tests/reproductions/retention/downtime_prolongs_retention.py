#!/usr/bin/python3
"""A3: reboot_restarts_retention, with a reboot that takes 40 s."""

import support
from reboot_restarts_retention import check_promise

options = support.parse_arguments(__doc__)
support.run_reproduction(lambda: check_promise(options, 15, 40))
