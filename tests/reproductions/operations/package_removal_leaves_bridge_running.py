#!/usr/bin/python3
"""Removing the package coflow-grpc leaves its bridges running and enabled.

Observed under systemd in a private root: after `systemctl enable --now coflow-grpc@job` and
`dpkg --purge coflow-grpc`, the unit is active and its link in multi-user.target.wants dangles.
This script installs nothing, and checks only the cause: the package has no prerm that stops units.
With --control, it checks the package coflow.
"""

import argparse
import subprocess
import sys
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--package-directory", type=Path, default=Path("dist"))
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
package_name = "coflow" if options.control else "coflow-grpc"
package_paths = list(options.package_directory.glob(f"{package_name}_*.deb"))
if not package_paths:
    print(f"COULD NOT RUN: {options.package_directory} has no package {package_name}")
    sys.exit(2)
script = subprocess.run(["dpkg-deb", "--info", package_paths[0], "prerm"], capture_output=True)
if b" stop " not in script.stdout:
    print(f"BROKEN: {package_name} has no prerm that stops its units")
    sys.exit(1)
print("HOLDS")
