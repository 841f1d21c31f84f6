// The order in which hosts are candidates for an owner's witness set. No quorum depends on it.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/hash_order.h"
#include "core/replication/witness_set.h"

namespace coflow {

// The hosts after `owner` by id, cyclically, have increasing distances.
inline size_t GetIdDistance(HostId owner, HostId host) { return static_cast<HostId>(host - owner); }

// Moves to each index of `hosts` from `begin` to `end` the first remaining host that does most to
// keep the hosts so far in distinct racks and zones. Where the labels allow it, no rack or zone
// then has more than one of the first 3 hosts, three of the first 7, or five of the first 13.
void SpreadHosts(const FailureDomains& domains, HostId owner, std::vector<HostId>& hosts,
                 size_t begin, size_t end);

// Returns the first `fixed_count` of `hosts`, and spread ones up to `max_count` in all. It omits
// those that would give a further rack or zone half of the result, and so a quorum.
std::vector<HostId> SelectHosts(const FailureDomains& domains, HostId owner,
                                std::vector<HostId> hosts, size_t fixed_count, size_t max_count);

// The first of `hosts` become witnesses and the next ones spares. Each list is sorted by
// GetIdDistance, so that another order of the same hosts changes no set.
Voters AssignRoles(HostId owner, const std::vector<HostId>& hosts);

enum class BaseOrder : uint8_t {
  kHash,  // See HashOrder. If every host is a voter anyway, this is the same as kId.
  kId,    // The next ids, where release 0.6.0 keeps sets and looks for them.
};

// The first hosts are spread over racks and zones, and the others follow in the base order.
class CandidateOrder {
 public:
  // Enough for the registrars, also while one of three zones and many other hosts are down.
  static constexpr size_t kSpreadCount = 32;

  // Keeps the membership that `options` has now. `owner` need not be a member. A lower
  // `spread_count` gives a prefix of the same order sooner.
  CandidateOrder(const NodeOptions& options, HostId owner, BaseOrder base = BaseOrder::kHash,
                 size_t spread_count = kSpreadCount);

  [[nodiscard]] bool IsHashed() const { return is_hashed_; }
  [[nodiscard]] const std::vector<HostId>& GetSpreadHosts() const { return spread_hosts_; }
  // Increases along the order.
  [[nodiscard]] size_t GetRank(HostId host) const;
  // The offset after the last candidate.
  [[nodiscard]] size_t GetEndOffset() const;
  // Calls `visit` for each member but the owner from `offset` on, until it returns false. Returns
  // the offset of that host, or GetEndOffset.
  size_t VisitHosts(size_t offset, absl::FunctionRef<bool(HostId)> visit) const;
  // The first `max_count` hosts for which `predicate` holds.
  [[nodiscard]] std::vector<HostId> ListHosts(size_t max_count,
                                              absl::FunctionRef<bool(HostId)> predicate) const;
  [[nodiscard]] std::vector<HostId> ListHosts(size_t max_count) const {
    return ListHosts(max_count, [](HostId /*host*/) { return true; });
  }

 private:
  [[nodiscard]] size_t GetIdCount() const;
  size_t VisitBaseOrder(size_t offset, absl::FunctionRef<bool(HostId)> visit) const;

  std::shared_ptr<const Membership> membership_;
  HostId owner_;
  bool is_hashed_;
  std::vector<HostId> spread_hosts_;
};

// The first `count` hosts of each base order for which `predicate` holds, without repetitions. The
// witnesses of `owner` are among them, unless most of those are down.
std::vector<HostId> ListLikelyVoters(const NodeOptions& options, HostId owner, size_t count,
                                     absl::FunctionRef<bool(HostId)> predicate);

}  // namespace coflow
