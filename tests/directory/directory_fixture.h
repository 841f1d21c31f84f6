// Hosts of a cluster file and joiners, on a simulated network with addresses.
#pragma once

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "sim/addressed_network.h"

namespace coflow {

using namespace std::chrono_literals;

// What a lead reported of one gather.
struct ObservedGather {
  std::map<uint32_t, std::string> replies;  // By shard index.
  std::map<uint32_t, ErrorCode> errors;     // The same.
  std::optional<Status> status;             // Absent until it has ended.
};

inline ObservedGather SummarizeGather(const Machine::Replies& replies) {
  ObservedGather summary;
  for (const NodeReply& reply : replies) {
    if (std::holds_alternative<Error>(reply)) summary.status = Status::kMissed;
    const auto* progress = std::get_if<GatherProgress>(&reply);
    if (progress == nullptr) continue;
    for (const ShardResult& shard : progress->results) {
      if (!shard.result) {
        summary.errors[shard.shard_index] = shard.result.error().code;
        continue;
      }
      const Bytes bytes = (*MakeResident(*shard.result))->GetResidentBytes();
      summary.replies[shard.shard_index].assign(reinterpret_cast<const char*>(bytes.data()),
                                                bytes.size());
    }
    if (progress->update && IsTerminal(progress->update->status))
      summary.status = progress->update->status;
  }
  return summary;
}

class DirectoryTest : public testing::Test {
 protected:
  // The shard ids of each listed host, by its address.
  using View = std::map<std::string, std::vector<uint64_t>>;

  // The joiners follow the listed hosts. Without those, the first joiner starts the cluster.
  void Start(const AddressedNetworkOptions& options, size_t joiner_count = 0) {
    network.emplace(options);
    for (size_t count = 0; count < joiner_count; ++count) {
      Machine& machine = network->AddMachine();
      machine.Join(machine.GetIndex() == 0 ? nullptr : &GetMachine(0));
    }
    network->RunFor(1s);
  }
  Machine& GetMachine(size_t index) { return network->machines.at(index); }
  std::shared_ptr<const Machine::Replies> Serve(size_t index, std::vector<uint64_t> shard_ids) {
    served_ids[index] = shard_ids;
    return GetMachine(index).Serve(std::move(shard_ids));
  }
  // Machine i serves shard i.
  void ServeOwnShards() {
    for (size_t index = 0; index < network->machines.size(); ++index) Serve(index, {index});
  }

  static View GetView(const Machine& machine) {
    View view;
    for (const ListedHost& host : machine.ListHosts()) {
      std::vector<uint64_t>& ids = view[host.record.address + (host.is_suspected ? "?" : "")];
      for (const ShardRegistration& registration : host.record.registrations)
        ids.insert(ids.end(), registration.shard_ids.begin(), registration.shard_ids.end());
    }
    return view;
  }
  // Whether each running machine lists exactly the running ones, with their shards.
  bool HasConverged() {
    View expected;
    for (const Machine& machine : network->machines) {
      if (machine.IsRunning()) expected[machine.GetAddress()] = served_ids[machine.GetIndex()];
    }
    return std::ranges::all_of(network->machines, [&](const Machine& machine) {
      return !machine.IsRunning() || GetView(machine) == expected;
    });
  }
  bool WaitUntilConverged(Duration timeout) {
    for (const Time deadline = network->GetTime() + timeout; !HasConverged();
         network->RunFor(timeout / 50)) {
      if (network->GetTime() >= deadline) return false;
    }
    return true;
  }
  // The machines that have each distinct view.
  std::string DescribeViews() {
    std::map<View, std::string> machines_by_view;
    for (const Machine& machine : network->machines) {
      if (!machine.IsRunning()) continue;
      machines_by_view[GetView(machine)] +=
          fmt::format("{} (id {}) ", machine.GetIndex(), machine.GetHostId());
    }
    std::string text;
    for (const auto& [view, machines] : machines_by_view)
      text += fmt::format("\n{}: {}", machines, view);
    return text;
  }
  uint64_t SumMetric(uint64_t NodeMetrics::*metric) {
    uint64_t sum = 0;
    for (const Machine& machine : network->machines)
      sum += machine.IsRunning() ? machine.GetNode().GetMetrics().*metric : 0;
    return sum;
  }
  uint64_t SumSentCounts() {
    uint64_t sum = 0;
    for (const Machine& machine : network->machines) sum += machine.GetSentCount();
    return sum;
  }
  void ExpectCompleteGather(Machine& lead, const std::vector<uint64_t>& shard_ids) {
    const auto replies = lead.Gather(shard_ids, "query", 100ms);
    ASSERT_TRUE(
        network->RunUntil([&] { return SummarizeGather(*replies).status.has_value(); }, 1s));
    const ObservedGather summary = SummarizeGather(*replies);
    ASSERT_EQ(summary.replies.size(), shard_ids.size());
    for (const auto& [index, text] : summary.replies)
      EXPECT_EQ(text, fmt::format("/{}/query", shard_ids[index]));
  }

  std::optional<AddressedNetwork> network;
  std::map<size_t, std::vector<uint64_t>> served_ids;  // By the machine's index.
};

inline std::vector<uint64_t> MakeShardIds(size_t count, uint64_t step = 1) {
  std::vector<uint64_t> ids(count);
  for (size_t index = 0; index < count; ++index) ids[index] = index * step;
  return ids;
}

}  // namespace coflow
