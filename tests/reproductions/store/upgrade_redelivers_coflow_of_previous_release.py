#!/usr/bin/python3
"""S9: upgrade_redelivers_resumed_coflow, with 0.5.0 (--previous-build-directory) as the first upgrade."""

import argparse
from pathlib import Path

from upgrade_redelivers_resumed_coflow import SETTINGS, check_upgrade
from upgrade_support import run_scenario


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--old-build-directory", type=Path, required=True)
    parser.add_argument("--previous-build-directory", type=Path, required=True)


run_scenario(
    lambda cluster, options: check_upgrade(
        cluster, options, options.previous_build_directory.resolve()
    ),
    __doc__,
    settings=SETTINGS,
    add_options=add_options,
)
