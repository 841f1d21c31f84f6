#!/usr/bin/python3
"""K1561: a sender that misses the end of a coflow keeps sending at the normal priority.

It runs a test of the simulator. --control runs one in which the coflow is cancelled instead.
"""

import argparse
import subprocess
import sys

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
name = "*.ReplacedSenderHearsOfTheMiss" if parser.parse_args().control else "SupersededSenderTest.*"
command = ["build/tests/bin/promises_test", "--gtest_also_run_disabled_tests"]
exit_status = subprocess.run([*command, f"--gtest_filter={name}"]).returncode
print("HOLDS" if exit_status == 0 else "BROKEN")
sys.exit(exit_status if exit_status in (0, 1) else 2)
