// Answers the clients' Watch, Cancel and GetStatus requests from this host's views.
#pragma once

#include <absl/container/btree_set.h>

#include "core/status/follower.h"
#include "core/status/lead.h"
#include "core/status/request_table.h"

namespace coflow {

class Watchers {
 public:
  enum class Kind : uint8_t { kWatch, kCancel, kStatus };

  Watchers(NodeServices& services, const Peers& peers, const FactLog& facts, const Lead& lead)
      : services_(services), peers_(peers), facts_(facts), lead_(lead) {}

  void AddRequest(RequestHandle handle, Kind kind, const ViewRef& view, Time start_time = kNever);
  // Does nothing if the request has ended.
  void FailRequest(CoflowKey key, RequestHandle handle, const Error& error) {
    if (watchers_.Erase(key, handle)) services_.environment.SendReply(handle, error);
  }
  void HandleDisconnect(ClientId client);
  void NoteChange(CoflowKey key) { changed_keys_.push_back(key); }
  // Call once the other roles have seen every change, so that a miss names its late flows.
  void SendUpdates();

 private:
  struct Watcher {
    Watcher(Watchers& watchers, Kind request_kind, ViewRef coflow_view);

    Kind kind;
    ViewRef view;
    Time start_time;
    bool was_running;               // The view had not ended at `start_time`.
    bool has_seen_running = false;  // The lead had confirmed that, too.
    std::optional<StatusUpdate> last_update;
    std::vector<HostId> named_receivers;  // Those whose outage it has been told of.
    // A watch gets at_risk then, unless the lead has told this host the deadline.
    Time notice_time = kNever;
    // A watch that starts with a known deadline gets at_risk if the lead leaves its query of this
    // time unanswered for outcome_timeout.
    Time query_time = kNever;
    Timer timer;  // For those notices, or the timeout of a Cancel or a GetStatus.
  };

  void ScheduleNotice(Watcher& watcher);
  // Returns true if the update must wait for the lead's recovery.
  bool DeferUpdate(const CoflowView& view);
  // These return true if the request has ended.
  bool UpdateWatch(RequestHandle handle, Watcher& watcher);
  bool AnswerRequest(RequestHandle handle, const Watcher& watcher);
  [[nodiscard]] StatusUpdate MakeUpdate(const CoflowView& view) const;

  NodeServices& services_;
  const Peers& peers_;
  const FactLog& facts_;
  const Lead& lead_;
  RequestTable<Watcher> watchers_;
  std::vector<CoflowKey> changed_keys_;
  absl::btree_set<CoflowKey> deferred_keys_;
};

}  // namespace coflow
