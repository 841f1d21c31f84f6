#include "core/status/status_announcer.h"

namespace coflow {

void StatusAnnouncer::AnnounceStatus(HostId host, StatusFrame frame, const Schedule& schedule) {
  const Id id{frame.key, host};
  const auto [entry, is_new] = announcements_.try_emplace(id, *this, id);
  Announcement& announcement = entry->second;
  announcement.expiry = std::max(announcement.expiry, schedule.expiry);
  if (!is_new && !frame.time_left && announcement.frame.outcome.Covers(frame.outcome)) return;
  frame.needs_ack = true;
  frame.outcome.Merge(announcement.frame.outcome);
  if (!frame.flow_count) frame.flow_count = announcement.frame.flow_count;
  announcement.frame = frame;
  announcement.retry.AwaitAnswer(
      host, schedule.ack_delay + 2 * transmitter_.GetRtt().GetRetransmissionTimeout(),
      schedule.urgency);
  transmitter_.Post(host, frame, schedule.send_delay);
}

void StatusAnnouncer::HandleTimeout(Id id) {
  const Announcement& announcement = announcements_.at(id);
  if (services_.now >= announcement.expiry || !services_.options.membership->Contains(id.second)) {
    announcements_.erase(id);
  } else {
    transmitter_.Post(id.second, announcement.frame);
  }
}

void StatusAnnouncer::HandleAck(HostId peer, const StatusAckFrame& frame) {
  const auto found = announcements_.find({frame.key, peer});
  if (found != announcements_.end() && frame.outcome.Covers(found->second.frame.outcome) &&
      frame.flow_count == found->second.frame.flow_count) {
    announcements_.erase(found);
  }
}

bool StatusAnnouncer::IsAnnouncing(CoflowKey key) const {
  const auto next = announcements_.lower_bound({key, 0});
  return next != announcements_.end() && next->first.first == key;
}

}  // namespace coflow
