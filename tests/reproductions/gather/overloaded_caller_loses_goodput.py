#!/usr/bin/python3
"""K1071: a lead whose callbacks are overloaded keeps less of its capacity than in 0.6.0.

At twice the capacity, 0.6.0 keeps 86% to 92% of it. The control offers 90% of the capacity.
"""

import subprocess

import support

MIN_GOODPUT_PERCENT = 85
GOODPUT_COLUMN_INDEX = 4


def check_promise(arguments):
    command = [f"{arguments.build_directory}/bin/overload_bench", "--scenarios", "callback"]
    command += ["--loads", "0.9" if arguments.control else "2"]
    row = subprocess.check_output(command, text=True).splitlines()[-1]
    percent = float(row.split()[GOODPUT_COLUMN_INDEX])
    return percent < MIN_GOODPUT_PERCENT, f"the goodput was {percent:.0f}% of the capacity"


support.run_reproduction(check_promise, __doc__)
