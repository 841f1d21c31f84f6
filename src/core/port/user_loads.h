// Keeps the recent load of each user of one port, by which the policy shares the port fairly and
// decides whether bulk is worth protecting. See journal/fair-shares.md.
#pragma once

#include <map>

#include "core/services.h"
#include "sched/moore_hodgson.h"

namespace coflow {

class UserLoads {
 public:
  explicit UserLoads(const NodeServices& services)
      : services_(services), decay_time_(services.now) {}

  // Call before each plan. Ages the averages, and forgets the users that have long been absent.
  void Decay();
  // The reference is valid until the next Decay.
  const PortUser& GetUser(uint32_t uid) { return GetEntry(uid).user; }
  // `asked_time` and `served_time` are port time; `weight` is zero except for a new query.
  void NoteQuery(uint32_t uid, Duration asked_time, Duration served_time, double weight);
  // The largest share of the port that bulk of `user` may take ahead of other users' queries.
  [[nodiscard]] double ComputeMaxShare(const PortUser& user) const;
  void ListHotState(CacheLineList& list) const { list.AddNodes(entries_); }

 private:
  struct Entry {
    PortUser user;
    Time use_time;
  };

  Entry& GetEntry(uint32_t uid);

  const NodeServices& services_;
  std::map<uint32_t, Entry> entries_;
  Time decay_time_;
};

}  // namespace coflow
