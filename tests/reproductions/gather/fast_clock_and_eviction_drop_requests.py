#!/usr/bin/python3
"""S25: a shard whose clock runs 5% fast drops live requests once it evicts calls (caused by K970).

As fast_clock_drops_live_requests (K964), but the table of calls is just full.
The shard evicts expired calls of 20 s before their added time has passed, and records their
deadlines, which are still in the future. --control leaves the rate at 1.
"""

import os
import subprocess
import threading
import time

import support

FAST_HOST = 1
SLEW_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/timerfd.h>
#include <time.h>
static void scale_time(struct timespec* time, double rate) {
  long long value = time->tv_sec * 1000000000LL + time->tv_nsec;
  if (value < ORIGIN || value > ORIGIN + 1000000000000000LL) return;
  value = ORIGIN + (long long)((value - ORIGIN) * rate) + 1;
  *time = (struct timespec){value / 1000000000, value % 1000000000};
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*next)(clockid_t, struct timespec*);
  if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
  int result = next(clock, time);
  if (clock == CLOCK_MONOTONIC) scale_time(time, RATE);
  return result;
}
int timerfd_settime(int fd, int flags, const struct itimerspec* value, struct itimerspec* old) {
  static int (*next)(int, int, const struct itimerspec*, struct itimerspec*);
  if (!next) next = dlsym(RTLD_NEXT, "timerfd_settime");
  struct itimerspec scaled = *value;
  if (flags & TFD_TIMER_ABSTIME) scale_time(&scaled.it_value, 1 / RATE);
  return next(fd, flags, &scaled, old);
}
"""


def restart_with_clock_rate(cluster, host, rate):
    library_path = f"{cluster.directory}/slew.so"
    command = ["cc", "-shared", "-fPIC", f"-DRATE={rate}", f"-DORIGIN={time.monotonic_ns()}LL"]
    command += ["-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=SLEW_SOURCE, text=True, check=True)
    cluster.stop_daemon(host)
    os.environ["LD_PRELOAD"] = library_path
    cluster.start_daemon(host)
    cluster.start_server(host)
    del os.environ["LD_PRELOAD"]


def check_promise(arguments):
    settings = "link_mbps = 100\nmax_coflow_count = 965"
    with support.Cluster(arguments.build_directory, 2, settings) as cluster:
        restart_with_clock_rate(cluster, FAST_HOST, 1.0 if arguments.control else 1.05)
        caller = cluster.connect(0)
        end_time = time.monotonic() + 35

        def run_background_gathers():
            while time.monotonic() < end_time:
                for timeout in (20, 0.02):
                    request = support.make_request()
                    caller.gather(support.SERVICE, [FAST_HOST], request, timeout=timeout)
                time.sleep(0.02 - time.monotonic() % 0.02)

        thread = threading.Thread(target=run_background_gathers)
        thread.start()
        time.sleep(21)
        request = support.make_request(900_000)
        statuses = []
        while time.monotonic() < end_time - 1:
            gather = caller.gather(support.SERVICE, [FAST_HOST], request, timeout=0.6)
            statuses.append(gather.wait().status)
            time.sleep(0.1)
        thread.join()
        miss_count = len(statuses) - statuses.count("complete")
        return (
            miss_count > 2,
            f"{miss_count} of {len(statuses)} gathers with a large request missed",
        )


support.run_reproduction(check_promise, __doc__)
