#!/usr/bin/env python3
"""R8: one user's flood of small stored coflows gets another user's queries shed.

It runs the case small-coflow-user of lab/benchmarks/stalls. --control runs the case alone.
"""

import json
import subprocess
import sys

from support import run_reproduction


def check_promise(arguments):
    case = "alone" if arguments.control else "small-coflow-user"
    command = [sys.executable, "lab/benchmarks/stalls/run.py", f"{arguments.build_directory}/bin"]
    output = subprocess.check_output([*command, case], text=True)
    result = json.loads(output.splitlines()[-1].partition(" ")[2])
    stored, gathers = result["stored_on_time_percent"], result["gather_on_time_percent"]
    message = f"{stored}% of the other user's stored queries and {gathers}% of its gathers on time"
    return min(stored, gathers) < 99, message


run_reproduction(check_promise, __doc__)
