#!/usr/bin/python3
"""A15, O10, O11: stalled_source_blocks_daemon_restart, with a source above RLIMIT_FSIZE."""

import functools
import importlib
import resource

import support


def limit_file_size():
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))


support.Cluster.start_cli = functools.partialmethod(
    support.Cluster.start_cli, preexec_fn=limit_file_size
)
importlib.import_module("stalled_source_blocks_daemon_restart")
