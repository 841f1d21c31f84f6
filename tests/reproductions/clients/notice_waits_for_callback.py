#!/usr/bin/python3
"""B6, A7: by default, a C++ job's `at_risk` waits for a running callback, past the deadline.

A callback computes from before the guard of a watch until after its deadline. The control allows
concurrent notices.
"""

import subprocess

import support

JOB_SOURCE = r"""
#include <coflow/client.h>

#include <cstdio>
#include <future>

int main(int argument_count, char** arguments) {
  using namespace std::chrono_literals;
  std::promise<coflow::Time> notice_time;
  bool is_notified = false;
  const auto client = coflow::Client::Connect(arguments[1]).value();
  if (argument_count > 2) client->AllowConcurrentNotices();
  const coflow::Time deadline = coflow::Clock::now() + 3s;
  const auto spec = client->CreateSpec({.id = 1, .timeout = 3s, .flows = {{0}}}).value();
  client->RunAt(deadline - 2s, [&] {
    while (coflow::Clock::now() < deadline + 300ms) {
    }
  });
  client->OpenAsync(spec, {{0}}, [&](coflow::Result<coflow::StatusUpdate> update) {
    if (is_notified || (update && !update->at_risk && update->status < coflow::Status::kDemoted)) {
      return;
    }
    is_notified = true;
    notice_time.set_value(coflow::Clock::now());
  });
  std::printf("%ld\n", (notice_time.get_future().get() - deadline) / 1ms);
}
"""


def run_scenario(cluster, is_control):
    program = cluster.compile_program("job.cc", JOB_SOURCE)
    command = [program, cluster.get_socket_path(0), *(["concurrent"] if is_control else [])]
    job = cluster.start_process(command, stdout=subprocess.PIPE, text=True)
    delay_ms = int(support.finish_process(job).stdout)
    return [f"the first notice came {delay_ms} ms after the deadline"] if delay_ms > 0 else []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
