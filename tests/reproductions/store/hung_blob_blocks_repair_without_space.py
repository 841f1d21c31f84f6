#!/usr/bin/python3
"""S4, S5: hung_read_blocks_repair_without_space, but every read of the blob hangs."""

import subprocess

import support
from hung_read_blocks_repair_without_space import run_scenario


def stall_all_reads(context, process_id, path):
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-P", path, "-e", "trace=pread64"]
    command += ["-e", "inject=pread64:delay_enter=400s", "-p", str(process_id)]
    context.cleanups.callback(subprocess.Popen(command).kill)
    return True


support.run_scenario(lambda context: run_scenario(context, stall_all_reads), __doc__)
