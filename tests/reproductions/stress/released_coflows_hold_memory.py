#!/usr/bin/python3
"""A released coflow keeps its manifest, in memory and on four disks, until its deadline.

A job runs 8 coflows of 200,000 flows with a 24 h timeout, one at a time, and releases each. No
quota counts what remains. The script looks 70 s after the last release, which is beyond
retry_period, and restarts the receiver so that free heap pages do not count. The control has a
timeout of 15 s, and looks 70 s after the last deadline.
"""

import signal
import subprocess
import time

from support import Cluster, read_memory_mib, run_reproduction

COFLOW_COUNT = 8
CONTROL_TIMEOUT = 15

# Runs one coflow from the host of argv[1] to that of argv[2], with a timeout of argv[3] seconds.
JOB_SOURCE = r"""
#include <coflow/client.h>

int main(int, char** argv) {
  const auto sender = *coflow::Client::Connect(argv[1]), receiver = *coflow::Client::Connect(argv[2]);
  coflow::CoflowOptions options{.id = 1, .timeout = std::chrono::seconds(std::stoi(argv[3]))};
  for (coflow::FlowId id = 0; id < 200'000; ++id) options.flows.push_back({id, receiver->GetHostId()});
  const auto spec = sender->CreateSpec(options);
  if (!spec || !sender->Open(*spec, options.flows)) return 1;
  const auto source = *coflow::FlowSource::Allocate(10, [](auto) {});
  std::vector<std::future<coflow::Result<>>> sends;
  for (const auto& flow : options.flows) sends.push_back(sender->Send(*spec, flow.id, source, flow.receiver));
  for (auto& send : sends) {
    if (!send.get()) return 1;
  }
  return receiver->Read(*spec) && receiver->Release(*spec) ? 0 : 1;
}
"""


def check_promise(arguments):
    with Cluster(arguments.build_directory, 4) as cluster:
        cluster.start_daemons()
        command = [
            cluster.compile_program("job", JOB_SOURCE),
            *map(cluster.get_socket_path, (0, 1)),
        ]
        timeout = CONTROL_TIMEOUT if arguments.control else 24 * 3600
        for index in range(COFLOW_COUNT):
            subprocess.run([*command, str(timeout)], check=True, timeout=120)
            print(
                f"release {index + 1}: the receiver has {read_memory_mib(cluster.daemons[1])} MiB"
            )
        time.sleep(70 + (CONTROL_TIMEOUT if arguments.control else 0))
        cluster.stop_daemon(1, signal.SIGTERM)
        cluster.start_daemons([1])
        time.sleep(4)
        live_bytes = [cluster.get_metrics(host)["store"]["live_log_bytes"] for host in range(4)]
        stored_bytes = cluster.get_metrics(1)["node"]["stored_bytes"]
        return max(live_bytes) > 1e6, (
            f"stored_bytes is {stored_bytes}; the restarted receiver has "
            f"{read_memory_mib(cluster.daemons[1])} MiB, and the hosts' live_log_bytes are {live_bytes}"
        )


run_reproduction(check_promise, __doc__)
