// How many entries of one table each user has, so that none takes more than user_quota_share of it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "base/error.h"
#include "core/services.h"

namespace coflow {

// What one user may take of `limit`.
inline uint64_t GetUserLimit(const NodeOptions& options, uint64_t limit) {
  if (options.user_quota_share >= 1) return limit;
  return static_cast<uint64_t>(std::ceil(options.user_quota_share * static_cast<double>(limit)));
}

class UserCounts {
 public:
  // `entry_name` is a literal, such as "running gathers".
  explicit UserCounts(std::string_view entry_name) : entry_name_(entry_name) {}

  void Add(uint32_t uid, uint64_t count = 1) {
    counts_[uid] += count;
    total_ += count;
  }
  void Remove(uint32_t uid, uint64_t count = 1) {
    if ((counts_[uid] -= count) == 0) counts_.erase(uid);
    total_ -= count;
  }
  [[nodiscard]] uint64_t GetCount(uint32_t uid) const {
    const auto found = counts_.find(uid);
    return found == counts_.end() ? 0 : found->second;
  }
  [[nodiscard]] const absl::flat_hash_map<uint32_t, uint64_t>& GetCounts() const { return counts_; }
  [[nodiscard]] uint64_t GetTotal() const { return total_; }

  // Fails if `uid` already has its share of `limit`.
  [[nodiscard]] Result<> CheckShare(const NodeOptions& options, uint32_t uid,
                                    uint64_t limit) const {
    const auto found = counts_.find(uid);
    if (found == counts_.end() || static_cast<double>(found->second) <
                                      options.user_quota_share * static_cast<double>(limit)) {
      return {};
    }
    return MakeError(
        ErrorCode::kResourceExhausted,
        "host {} has {} {} of uid {}, which is its user_quota_share {} of the limit {}",
        options.host, found->second, entry_name_, uid, options.user_quota_share, limit);
  }
  // Fails if `count` more entries of `uid` would exceed `limit`, or the user's share of it.
  [[nodiscard]] Result<> CheckRoom(const NodeOptions& options, uint32_t uid, uint64_t count,
                                   uint64_t limit) const {
    if (total_ + count <= limit && GetCount(uid) + count <= GetUserLimit(options, limit)) return {};
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} has {} {}, {} of them for uid {}, and {} more would exceed the limit "
                     "{} or user_quota_share {} of that",
                     options.host, total_, entry_name_, GetCount(uid), uid, count, limit,
                     options.user_quota_share);
  }

 private:
  std::string_view entry_name_;
  absl::flat_hash_map<uint32_t, uint64_t> counts_;
  uint64_t total_ = 0;
};

}  // namespace coflow
