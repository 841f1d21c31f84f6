#!/usr/bin/python3
"""K1564: the watcher of a stored coflow gets `demoted` after the deadline.

The library reads the demotions of two coflows at once, in time. The first one's callback returns after
the second one's deadline. In the control it returns at once.
"""

import subprocess

import support

JOB_SOURCE = r"""
#include <coflow/client.h>

#include <cstdio>
#include <future>
#include <thread>

int main(int argument_count, char** arguments) {
  using namespace std::chrono_literals;
  std::promise<void> ended;
  int demotion_count = 0, late_count = 0, end_count = 0;
  const auto client = coflow::Client::Connect(arguments[1]).value();
  const coflow::Time deadline = coflow::Clock::now() + 5s;
  client->RunAt(deadline - 1s, [&] { std::this_thread::sleep_until(deadline - 80ms); });
  for (const coflow::CoflowId id : {1, 2}) {
    const auto spec = client->CreateSpec({.id = id, .timeout = 5s, .flows = {{0}}}).value();
    client->OpenAsync(spec, {{0}}, [&](coflow::Result<coflow::StatusUpdate> update) {
      if (!update || update->status == coflow::Status::kMissed) {
        if (++end_count == 2) ended.set_value();
      } else if (update->status == coflow::Status::kDemoted) {
        ++demotion_count;
        late_count += coflow::Clock::now() > *update->deadline;
        if (argument_count == 2) std::this_thread::sleep_until(deadline + 100ms);
      }
    });
  }
  ended.get_future().wait();
  std::printf("%d %d\n", demotion_count, late_count);
}
"""


def run_scenario(cluster, is_control):
    program = cluster.compile_program("job.cc", JOB_SOURCE)
    command = [program, cluster.get_socket_path(0), *(["control"] if is_control else [])]
    job = cluster.start_process(command, stdout=subprocess.PIPE, text=True)
    demotion_count, late_count = map(int, support.finish_process(job).stdout.split())
    support.require(demotion_count > 0, "no coflow was demoted in time")
    return ["a watcher got `demoted` after the deadline"] if late_count else []


support.run_reproduction(run_scenario, __doc__)
