#!/usr/bin/python3
"""A15, O10, O11: stalled_source_blocks_daemon_restart, with a TMPDIR that does not exist."""

import os
import runpy
from pathlib import Path

os.environ["TMPDIR"] = "/nonexistent"
runpy.run_path(str(Path(__file__).with_name("stalled_source_blocks_daemon_restart.py")))
