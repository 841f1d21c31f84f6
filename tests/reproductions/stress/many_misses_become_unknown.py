#!/usr/bin/python3
"""When many running coflows miss together, their lead reports outcome_unknown, with no fault.

A job opens 140,000 coflows with a 30 s timeout, which is within max_coflow_count and the user's
share of it. Each lacks one of its two flows, so each must end as missed. The control has 5,000.
"""

import collections
import subprocess

from support import Cluster, run_reproduction

# Opens argv[3] coflows from the host of argv[1] to that of argv[2], and prints how each watch ends.
JOB_SOURCE = r"""
#include <coflow/client.h>
#include <iostream>
#include <latch>

int main(int, char** argv) {
  const auto lead = *coflow::Client::Connect(argv[1]);
  const coflow::HostId receiver = (*coflow::Client::Connect(argv[2]))->GetHostId();
  const uint64_t coflow_count = std::stoul(argv[3]);
  const auto source = *coflow::FlowSource::Allocate(100, [](auto) {});
  std::latch running_watches(coflow_count);
  for (coflow::CoflowId id = 0; id < coflow_count; ++id) {
    const coflow::CoflowOptions options{
        .id = id, .timeout = std::chrono::seconds(30), .flows = {{1, receiver}, {2, receiver}}};
    const auto spec = *lead->CreateSpec(options);
    lead->OpenAsync(spec, options.flows, [&](coflow::Result<coflow::StatusUpdate> update) {
      if (update && !coflow::IsTerminal(update->status)) return;
      std::cout << (update ? GetName(update->status) : GetName(update.error().code)) << '\n';
      running_watches.count_down();
    });
    lead->SendAsync(spec, 1, source, receiver, nullptr);
  }
  running_watches.wait();
}
"""


def check_promise(arguments):
    with Cluster(arguments.build_directory, 4) as cluster:
        cluster.start_daemons()
        command = [
            cluster.compile_program("job", JOB_SOURCE),
            *map(cluster.get_socket_path, (0, 1)),
        ]
        coflow_count = 5000 if arguments.control else 140_000
        output = subprocess.check_output([*command, str(coflow_count)], text=True, timeout=200)
        endings = collections.Counter(output.split())
        return endings["outcome_unknown"] > 0, f"the watches on the lead ended as {dict(endings)}"


run_reproduction(check_promise, __doc__)
