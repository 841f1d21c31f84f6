// What the layers need from each host's record in the directory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "coflow/types.h"

namespace coflow {

struct PublishedHost {
  float link_mbps = 0;
  uint32_t rack_hash = 0;  // 0 without a label, as is the next.
  uint32_t zone_hash = 0;
  bool is_stopping = false;
  bool matches_any_version = false;  // See HostRecord.
};

class PublishedHosts {
 public:
  [[nodiscard]] const PublishedHost* Find(HostId host) const {
    const auto found = entries_.find(host);
    return found == entries_.end() ? nullptr : &found->second.host;
  }
  [[nodiscard]] bool Contains(HostId host) const { return entries_.contains(host); }
  // The order depends only on the calls of Set and Erase.
  [[nodiscard]] std::span<const HostId> ListIds() const { return ids_; }

  void Set(HostId host, const PublishedHost& value) {
    const auto [entry, is_new] =
        entries_.try_emplace(host, Entry{.index = static_cast<uint16_t>(ids_.size())});
    if (is_new) ids_.push_back(host);
    entry->second.host = value;
  }
  void Erase(HostId host) {
    const auto found = entries_.find(host);
    if (found == entries_.end()) return;
    const uint16_t index = found->second.index;
    ids_[index] = ids_.back();
    entries_.at(ids_[index]).index = index;
    ids_.pop_back();
    entries_.erase(found);
  }

 private:
  struct Entry {
    PublishedHost host;
    uint16_t index = 0;  // In `ids_`.
  };

  absl::flat_hash_map<HostId, Entry> entries_;
  std::vector<HostId> ids_;
};

}  // namespace coflow
