#!/usr/bin/python3
"""O26: after a crash, a daemon never again finds a peer at a new address.

As restart_loses_moved_host.py, but the daemons get SIGKILL.
"""

import functools
import signal

import support
from restart_loses_moved_host import check_promise

support.run_reproduction(functools.partial(check_promise, stop_signal=signal.SIGKILL), __doc__)
