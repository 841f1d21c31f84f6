#!/usr/bin/python3
"""K1070: behind overloaded rack uplinks, more gathers miss than in 0.6.0.

The simulator runs seed 42 of `racks`, on which 0.6.0 has 76.6% on time. The control halves the load.
"""

import json
import subprocess

import support

MIN_ON_TIME_PERCENT = 76.1


def check_promise(arguments):
    command = [f"{arguments.build_directory}/bin/coflow", "sim", "--json", "--threads=1"]
    command += "--workload racks --hosts 120 --duration-s 1.5 --set rack_size=40 --seed=42".split()
    command += ["--load", "0.5" if arguments.control else "1"]
    percent = 100 * json.loads(subprocess.check_output(command))["on_time_share"]
    return percent < MIN_ON_TIME_PERCENT, f"{percent:.1f}% of the gathers were on time"


support.run_reproduction(check_promise, __doc__)
