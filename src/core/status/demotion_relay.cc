#include "core/status/demotion_relay.h"

#include "core/replication/log_writer.h"

namespace coflow {

DemotionRelay::DemotionRelay(NodeServices& services, const StatusAnnouncer& announcer,
                             CoflowKey key, const FlowList& list,
                             std::function<void(HostId)> announce)
    : services_(services),
      announcer_(announcer),
      key_(key),
      list_(list),
      announce_(std::move(announce)) {}

void DemotionRelay::AddReceiver(HostId receiver) {
  // Half of the time that P3 allows.
  checks_.push_back({services_.now + kMaxUrgentBackoff, receiver});
  timer_.SetIfEarlier(checks_.back().time);
}

void DemotionRelay::CheckSlice() {
  for (size_t count = 0; !checks_.empty(); ++count) {
    Check& check = checks_.front();
    if (check.time > services_.now) return timer_.Set(check.time);
    if (count == kSliceSize) return timer_.Set(services_.now + kSliceInterval);
    const std::span<const ListedFlow> flows = list_.GetFlows(check.receiver);
    if (check.flow_index >= flows.size() || !announcer_.IsAnnouncing(key_, check.receiver)) {
      checks_.pop_front();
      continue;
    }
    const HostId sender = flows[check.flow_index++].sender;
    if (sender != kUnknownHost && sender != services_.options.host &&
        informed_senders_.insert(sender).second) {
      announce_(sender);
    }
  }
  informed_senders_ = {};
}

}  // namespace coflow
