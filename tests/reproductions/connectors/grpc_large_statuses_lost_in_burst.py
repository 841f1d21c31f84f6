#!/usr/bin/python3
"""N5: grpc_status_lost_in_burst, with statuses of more than 96 MiB in total."""

import grpc_status_lost_in_burst as scenario
import support

scenario.DETAILS = b"d" * 60_000
scenario.SHARD_COUNT = 1300
scenario.PAUSE_SECONDS = 15
support.run_reproduction(scenario.check_promise, __doc__)
