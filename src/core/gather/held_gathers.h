// The gathers that wait for the directory of a node that has just started.
#pragma once

#include <map>

#include "base/gather_requests.h"
#include "core/directory/directory.h"

namespace coflow {

class HeldGathers {
 public:
  struct Entry {
    RequestHandle handle;
    uint32_t uid = 0;
    GatherRequest request;
  };

  HeldGathers(NodeServices& services, Directory& directory)
      : services_(services), directory_(directory) {}

  // Whether `request` should wait. It does so only while it would have time left to get the replies
  // of the shards that are known.
  bool ShouldHold(uint32_t uid, const GatherRequest& request) {
    return !directory_.IsLoaded() && services_.now < GetReleaseTime(request) &&
           !IsResolvable(uid, request);
  }
  // Requires ShouldHold.
  Result<> Add(Entry entry);
  // Forgets one gather of `client`, or all of them.
  void Cancel(ClientId client, std::optional<uint64_t> request_id);
  [[nodiscard]] bool IsEmpty() const { return entries_.empty(); }
  // Takes the gathers that must start now. Call it in each Poll.
  std::vector<Entry> TakeReleased();

 private:
  [[nodiscard]] Time GetReleaseTime(const GatherRequest& request) const;
  // Whether the rest of the load is unlikely to change the result.
  bool IsResolvable(uint32_t uid, const GatherRequest& request);

  std::multimap<Time, Entry> entries_;  // By release time.
  NodeServices& services_;
  Directory& directory_;
  // At the last test of all entries.
  LoadState load_state_ = LoadState::kLoading;
  uint64_t change_count_ = 0;
  Time next_test_time_;
  Timer timer_{services_.timers, [] {}};  // It only causes a Poll.
};

}  // namespace coflow
