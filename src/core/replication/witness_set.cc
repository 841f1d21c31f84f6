#include "core/replication/witness_set.h"

#include <algorithm>

namespace coflow {

Duration GetWitnessTickInterval(const NodeOptions& options) {
  constexpr Duration kMinTickInterval = std::chrono::milliseconds(100);
  return std::max(kMinTickInterval, options.host_loss_timeout / WitnessTicks::kHostLossTimeout);
}

bool HasQuorum(Quorum quorum, std::span<const HostId> hosts,
               absl::FunctionRef<Vote(HostId)> get_vote) {
  size_t yes_count = 0;
  size_t eligible_count = 0;
  for (const HostId host : hosts) {
    const Vote vote = get_vote(host);
    yes_count += vote == Vote::kYes;
    eligible_count += vote != Vote::kIneligible;
  }
  const size_t size = quorum == Quorum::kWrite ? (hosts.size() + 1) / 2 : hosts.size() / 2 + 1;
  return yes_count >= std::min(size, eligible_count);
}

std::vector<HostId> ListVoters(const Voters& voters) {
  std::vector<HostId> hosts = voters.witnesses;
  hosts.insert(hosts.end(), voters.spares.begin(), voters.spares.end());
  return hosts;
}

bool HasMerged(const WitnessSet& set, HistoryId history) {
  return std::ranges::count(set.lineage.merged_histories, history) > 0;
}

bool HasMergedOrIsMerging(const WitnessSet& set, HistoryId history) {
  return HasMerged(set, history) || std::ranges::count(set.lineage.merging_histories, history) > 0;
}

void AddHistory(std::vector<HistoryId>& histories, HistoryId history) {
  if (std::ranges::count(histories, history) > 0) return;
  if (histories.size() == kMaxMergedHistoryCount) histories.erase(histories.begin());
  histories.push_back(history);
}

bool HoldsForBothSides(const WitnessSet& set, absl::FunctionRef<bool(const Voters&)> predicate) {
  return predicate(set.current) && (!set.next || predicate(*set.next));
}

bool IsWitness(const WitnessSet& set, HostId host) {
  return !HoldsForBothSides(
      set, [&](const Voters& voters) { return std::ranges::count(voters.witnesses, host) == 0; });
}

bool IsVoter(const WitnessSet& set, HostId host) {
  return IsWitness(set, host) || !HoldsForBothSides(set, [&](const Voters& voters) {
           return std::ranges::count(voters.spares, host) == 0;
         });
}

}  // namespace coflow
