#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace coflow {

// Calls `run_seed` for each seed on `thread_count` threads, and passes its results to
// `handle_report` one at a time, in seed order.
template <typename Runner, typename Handler>
void RunSeedsInOrder(uint64_t first_seed, uint64_t seed_count, unsigned thread_count,
                     const Runner& run_seed, const Handler& handle_report) {
  std::atomic<uint64_t> next_index = 0;
  std::mutex mutex;
  uint64_t next_reported_index = 0;
  std::map<uint64_t, decltype(run_seed(first_seed))> waiting_reports;
  const auto run_seeds = [&] {
    for (uint64_t index = next_index++; index < seed_count; index = next_index++) {
      auto report = run_seed(first_seed + index);
      const std::lock_guard lock(mutex);
      waiting_reports.emplace(index, std::move(report));
      while (auto entry = waiting_reports.extract(next_reported_index)) {
        handle_report(entry.mapped());
        ++next_reported_index;
      }
    }
  };
  std::vector<std::jthread> threads;
  for (unsigned index = 0; index < thread_count; ++index) threads.emplace_back(run_seeds);
}

}  // namespace coflow
