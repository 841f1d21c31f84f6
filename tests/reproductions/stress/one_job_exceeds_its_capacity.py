#!/usr/bin/env python3
"""R7, R8: a job that offers 2, 5 and 10 times its capacity keeps it, and harms no other user.

A C++ job on host 0 measures its capacity with a closed loop of gathers whose timeout is 100 ms. Its
threads then offer a multiple of that rate for 6 s, of which the last 4 s count. It must complete 70%
of the mean of the capacities before and after, and nothing may be refused 2 s after the end. Meanwhile
uid 1001 runs 200 gathers a second through the same node, and 99% must be on time. The job runs
embedded and through coflowd. Every setting is the default. --control offers half of the capacity.
COFLOW_CASES selects other cases, such as "embedded:24:5" for the mode, the shards and the multiple.
"""

import json
import os
import subprocess

from support import Cluster, SetupError, run_reproduction

MODES = ("embedded", "daemon")
SHARD_COUNTS = (2, 24)
JOB_SOURCE = r"""
#include <coflow/client.h>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <thread>

using namespace coflow;
using namespace std::chrono_literals;

constexpr int kThreadCount = 4;
std::unique_ptr<Client> client;
GatherOptions options{.service = "search", .timeout = 100ms};
std::atomic<long> started_count, ended_count, complete_count, refused_count;

void StartGather() {
  ++started_count;
  client->GatherAsync(options, [](Reply) {}, [](Result<GatherUpdate> update) {
    if (update && !IsTerminal(update->status)) return;
    ++ended_count;
    refused_count += !update || update->miss_reason == MissReason::kRefused;
    complete_count += update && update->status == Status::kComplete;
  });
}

double MeasureCapacity() {
  const long count = complete_count;
  for (const Time end_time = Clock::now() + 2s; Clock::now() < end_time;)
    started_count - ended_count < 128 ? StartGather() : std::this_thread::sleep_for(100us);
  return (complete_count - count) / 2.0;
}

// A thread that is over 100 ms late skips gathers.
std::vector<std::jthread> OfferLoad(double rate, Duration duration, int thread_count) {
  const Duration interval(static_cast<long>(thread_count * 1e9 / rate));
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([interval, end_time = Clock::now() + duration] {
      for (Time time = Clock::now(); Clock::now() < end_time; StartGather())
        std::this_thread::sleep_until(time = std::max(time + interval, Clock::now() - 100ms));
    });
  }
  return threads;
}

void WaitForStart() {
  std::puts("ready");
  std::fflush(stdout);
  std::getchar();
}

int main(int, char** argv) {
  alarm(120);
  const bool is_light = std::strcmp(argv[1], "light") == 0;
  if (is_light && setuid(1001) != 0) return 1;
  client = std::strcmp(argv[1], "embedded") == 0
               ? Client::StartEmbedded({argv[2], "0", "", argv[3]}).value()
               : Client::Connect(argv[3]).value();
  const uint32_t parameters[2] = {200, 0};
  options.request = std::string(reinterpret_cast<const char*>(parameters), sizeof parameters);
  options.service_owner_uid = 0;
  for (int shard = 0; shard < std::stoi(argv[4]); ++shard)
    options.shards.push_back({HostId(1 + shard % 3)});
  if (is_light) {
    WaitForStart();
    OfferLoad(200, 6s, 1);
    std::this_thread::sleep_for(500ms);
    std::printf("%f\n", 1.0 * complete_count / started_count);
    return 0;
  }
  MeasureCapacity();
  double capacity = MeasureCapacity();
  WaitForStart();
  auto threads = OfferLoad(capacity * std::stod(argv[5]), 6s, kThreadCount);
  std::this_thread::sleep_for(2s);
  long started = started_count, complete = complete_count, refused = refused_count;
  threads.clear();
  started = started_count - started, complete = complete_count - complete;
  refused = refused_count - refused;
  threads = OfferLoad(200, 3s, 1);
  std::this_thread::sleep_for(2s);
  long late_refused = refused_count;
  threads.clear();
  late_refused = refused_count - late_refused;
  capacity = (capacity + MeasureCapacity()) / 2;
  std::printf(R"({"capacity": %.0f, "offered": %ld, "complete": %ld, "refused": %ld, "late": %ld})",
              capacity, started / 4, complete / 4, refused / 4, late_refused);
  std::fflush(stdout);
  _exit(0);
}
"""


def run_case(cluster, mode, shard_count, multiple):
    """Returns whether the case misses a target."""

    def start_job(*job_arguments):
        command = [cluster.compile_program("job", JOB_SOURCE), job_arguments[0]]
        command += [cluster.cluster_file, cluster.get_socket_path(0), *job_arguments[1:]]
        job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        cluster.processes.append(job)
        if not job.stdout.readline():
            raise SetupError(f"the job {job_arguments} did not start")
        return job

    if mode == "daemon":
        cluster.start_daemons([0])
    jobs = [start_job(mode, shard_count, multiple), start_job("light", "2")]
    for job in jobs:
        job.stdin.close()
    rates, light_share = (json.load(job.stdout) for job in jobs)
    if mode == "daemon":
        cluster.stop_daemon(0)
    jobs[0].wait()
    share = rates["complete"] / rates["capacity"]
    print(
        f"{mode}, {shard_count} shards, {multiple} times: capacity {rates['capacity']}/s, offered "
        f"{rates['offered']}/s, refused {rates['refused']}/s, complete {share:.0%} of the capacity; "
        f"light gathers {light_share:.1%} on time; {rates['late']} refused after the end"
    )
    return share < 0.7 * min(1, float(multiple)) or light_share < 0.99 or rates["late"] > 0


def check_promise(arguments):
    multiples = (0.5,) if arguments.control else (2, 5, 10)
    cases = os.environ.get("COFLOW_CASES", "").split() or [
        f"{mode}:{count}:{multiple}"
        for mode in MODES
        for count in SHARD_COUNTS
        for multiple in multiples
    ]
    with Cluster(arguments.build_directory, 4) as cluster:
        os.chmod(cluster.directory, 0o755)
        cluster.start_daemons([1, 2, 3])
        for host in (1, 2, 3):
            cluster.start_server([host])
        failed_cases = [case for case in cases if run_case(cluster, *case.split(":"))]
    return bool(failed_cases), f"{len(failed_cases)} of {len(cases)} cases missed: {failed_cases}"


if __name__ == "__main__":
    run_reproduction(check_promise, __doc__)
