#!/usr/bin/python3
"""S29 (K2240): a Read and a large Release from two threads of one client wait for each other.

A coflow has 20,001 flows. One thread repeats the Release of 20,000, while two others of the same
client read the last flow, and a fourth sends other coflows beyond max_queued_bytes (64 KiB). Every
call must return, and another client must be able to read that flow afterwards.

--control releases 1,000 flows, which is less than one slice.
"""

import subprocess

from support import describe_result, finish_process, require, run_reproduction

SOURCE = r"""
#include <coflow/client.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <numeric>
#include <thread>

using namespace std::chrono_literals;
constexpr coflow::FlowId kKeptFlow = 20000;
std::atomic<long> read_count, release_count;

void RequireSuccess(const coflow::Result<>& result) {
  if (!result) _exit(2);
}

int main(int, char** arguments) {
  const auto client = coflow::Client::Connect(arguments[1], {.max_queued_bytes = 64 << 10}).value();
  coflow::CoflowOptions options{.id = 1, .timeout = 60s};
  const coflow::HostId host = client->GetHostId();
  for (coflow::FlowId id = 0; id <= kKeptFlow; ++id) options.flows.push_back({id, host});
  const coflow::CoflowSpec spec = client->CreateSpec(options).value();
  RequireSuccess(client->Open(spec, options.flows));
  const std::byte payload[8]{};
  std::vector<std::future<coflow::Result<>>> sends;
  for (coflow::FlowId id = 0; id <= kKeptFlow; ++id)
    sends.push_back(client->Send(spec, id, coflow::FlowSource::Copy(payload), host));
  for (auto& send : sends) RequireSuccess(send.get());

  std::vector<coflow::FlowId> released_ids(std::stoi(arguments[2]));
  std::iota(released_ids.begin(), released_ids.end(), 0);
  std::thread([&] {
    for (;; ++release_count) RequireSuccess(client->Release(spec, released_ids));
  }).detach();
  for (int index = 0; index < 2; ++index) {
    std::thread([&] {
      for (;; ++read_count) client->Read(spec, {kKeptFlow}).value();
    }).detach();
  }
  std::thread([&] {
    const std::vector<std::byte> bytes(2 << 10);
    for (coflow::CoflowId id = 2;; ++id) {
      coflow::CoflowOptions other{.id = id, .timeout = 60s, .recomputable = true};
      for (coflow::FlowId flow = 0; flow < 8000; ++flow) other.flows.push_back({flow, host});
      const coflow::CoflowSpec other_spec = client->CreateSpec(other).value();
      RequireSuccess(client->Open(other_spec, other.flows));
      std::vector<std::future<coflow::Result<>>> results;
      for (const auto& flow : other.flows)
        results.push_back(client->Send(other_spec, flow.id, coflow::FlowSource::Copy(bytes), host));
      for (auto& result : results) RequireSuccess(result.get());
      RequireSuccess(client->Release(other_spec));
    }
  }).detach();
  int stalled_seconds = 0;
  for (int second = 0; stalled_seconds < 12 && (second < 15 || stalled_seconds > 0); ++second) {
    const long previous_count = release_count;
    std::this_thread::sleep_for(1s);
    stalled_seconds = release_count == previous_count ? stalled_seconds + 1 : 0;
  }
  std::printf("%ld Reads and %ld Releases returned, and none for the last %d s\n",
              read_count.load(), release_count.load(), stalled_seconds);
  const auto other_client = coflow::Client::Connect(arguments[1]).value();
  std::promise<void> read;
  other_client->ReadAsync(spec, {kKeptFlow}, [&](auto) { read.set_value(); });
  const bool has_returned = read.get_future().wait_for(5s) == std::future_status::ready;
  std::printf("another client's Read %s\n", has_returned ? "returns" : "hangs");
  std::fflush(stdout);
  _exit(stalled_seconds > 0 || !has_returned);
}
"""


def run_scenario(cluster, is_control):
    program = cluster.compile_program("job.cc", SOURCE)
    command = [program, cluster.get_socket_path(0)]
    job = cluster.start_process(
        [*command, 1000 if is_control else 20_000], stdout=subprocess.PIPE, text=True
    )
    result = finish_process(job, 120)
    print(describe_result(result))
    require(result.returncode in (0, 1), "the job failed")
    return ["a Release never returned"] if result.returncode else []


run_reproduction(run_scenario, __doc__)
