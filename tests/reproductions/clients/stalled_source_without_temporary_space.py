#!/usr/bin/python3
"""A15, O10, O11: stalled_source_blocks_daemon_restart, with an RLIMIT_FSIZE of 200 MiB."""

import resource
import runpy
from pathlib import Path

resource.setrlimit(resource.RLIMIT_FSIZE, (200 << 20, 200 << 20))
runpy.run_path(str(Path(__file__).with_name("stalled_source_blocks_daemon_restart.py")))
