#!/usr/bin/python3
"""N5: grpc_status_lost_at_drain, with the aggregator's bridge paused for 4 s."""

import functools

import support
from grpc_status_lost_at_drain import check_promise

support.run_reproduction(functools.partial(check_promise, pause_seconds=4), __doc__)
