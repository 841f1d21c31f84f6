#!/usr/bin/python3
"""K21: with queries at 70% of every port, a repair takes longer than its benchmark's target.

The target is 2 s plus the lost bytes at the rate that the queries leave. The control has 30%.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import support

BENCHMARK = Path(__file__).resolve().parents[3] / "lab/benchmarks/repair/repair_time.py"


def check_promise(arguments):
    build_directory = Path(arguments.build_directory).resolve()
    command = [sys.executable, "-B", BENCHMARK, "--program", build_directory / "bin/coflow"]
    command += ["--load", "0.3" if arguments.control else "0.7"]
    environment = os.environ | {"PYTHONPATH": str(build_directory / "python")}
    result = json.loads(subprocess.check_output(command, env=environment))
    return result["seconds"] > result["limit_seconds"], json.dumps(result)


support.run_reproduction(check_promise, __doc__)
