#!/usr/bin/python3
"""A daemon with shaping that starts while its peers send to it can spin for the rest of its life.

The daemon of host 0 is restarted while datagrams arrive at its port. One process sends them, in
place of the many peers of a busy cluster. It then ends, and the script measures the CPU time of the
idle daemon. The control disables shaping.
"""

import os
import subprocess
import sys
import time

import support

RESTART_SECONDS = 30
MAX_IDLE_CPU_SHARE = 0.2
SENDER_PROGRAM = f"""
import socket
sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(32)]
print(flush=True)
while True:
    for udp_socket in sockets:
        udp_socket.sendto(bytes(100), ("127.0.0.1", {support.FIRST_PORT}))
"""


def measure_cpu_share(process, duration):
    def read_cpu_time():
        with open(f"/proc/{process.pid}/stat") as stat_file:
            fields = stat_file.read().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    start_cpu_time = read_cpu_time()
    time.sleep(duration)
    return (read_cpu_time() - start_cpu_time) / duration


def check_promise(arguments):
    settings = f"link_mbps = 1000\n[shaping]\nenabled = {str(not arguments.control).lower()}"
    with support.Cluster(arguments.build_directory, 4, settings) as cluster:
        end_time, restart_count, cpu_share = time.monotonic() + RESTART_SECONDS, 0, 0.0
        while time.monotonic() < end_time and cpu_share <= MAX_IDLE_CPU_SHARE:
            cluster.stop_daemon(0)
            sender = subprocess.Popen(
                [sys.executable, "-c", SENDER_PROGRAM], stdout=subprocess.PIPE
            )
            cluster.processes.append(sender)
            sender.stdout.readline()
            cluster.start_daemon(0)
            sender.kill()
            sender.communicate()
            restart_count += 1
            time.sleep(1)
            cpu_share = max(cpu_share, measure_cpu_share(cluster.daemons[0], 1))
        message = f"after {restart_count} restarts, the idle daemon takes {cpu_share:.0%} of a CPU"
        return cpu_share > MAX_IDLE_CPU_SHARE, message


support.run_reproduction(check_promise, __doc__)
