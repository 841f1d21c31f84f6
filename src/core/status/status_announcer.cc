#include "core/status/status_announcer.h"

#include <bit>

#include "core/hash_order.h"
#include "core/replication/log_writer.h"
#include "core/replication/witness_search.h"
#include "core/status/timing.h"

namespace coflow {
namespace {

constexpr Duration kSweepInterval = 5s;
// A healthy host has acknowledged a demotion by then, and so has a proxy the request.
constexpr Duration kProxyTimeout = 250ms;

}  // namespace

void StatusAnnouncer::AnnounceStatus(HostId host, StatusFrame frame, const Schedule& schedule) {
  const Id id{frame.key, host};
  const auto [entry, is_new] = announcements_.try_emplace(id, *this, id);
  Announcement& announcement = entry->second;
  announcement.expiry = std::max(announcement.expiry, schedule.expiry);
  const Duration timeout =
      schedule.ack_delay + 2 * transmitter_.GetRtt().GetRetransmissionTimeout();
  if (!is_new && !frame.time_left && announcement.frame.outcome.Covers(frame.outcome)) {
    // As a receiver, this host can know better than as the lead that the status is urgent.
    if (schedule.urgency.end <= announcement.urgency.end) return;
    announcement.urgency = schedule.urgency;
    if (!announcement.delegation) StartRetries(id, announcement, timeout);
    return;
  }
  frame.needs_ack = true;
  frame.outcome.Merge(announcement.frame.outcome);
  if (!frame.flow_count) frame.flow_count = announcement.frame.flow_count;
  announcement.frame = frame;
  sweep_timer_.SetIfEarlier(services_.now + kSweepInterval);
  announcement.urgency = schedule.urgency;
  StartRetries(id, announcement, timeout);
  transmitter_.Post(host, frame, schedule.send_delay);
}

void StatusAnnouncer::StartRetries(Id id, Announcement& announcement, Duration timeout) {
  const Urgency urgency = announcement.urgency;
  const Outcome& outcome = announcement.frame.outcome;
  announcement.retry.AwaitAnswer(id.second, timeout, urgency);
  announcement.delegation.reset();
  if (!urgency.has_demotion || !outcome.HasLowPriority() || outcome.IsSuccess() ||
      urgency.end <= services_.now + kBulkTimeout || id.second == services_.options.host) {
    return;
  }
  announcement.delegation = std::make_unique<Delegation>(*this, id);
  announcement.delegation->timer.Set(services_.now + kProxyTimeout);
}

Duration StatusAnnouncer::GetProxyRenewalInterval() const {
  return std::max<Duration>(2s, peers_.GetFleetInterval());
}

// A proxy can pass the announcement on only to an earlier host, so the requests form no cycle.
std::optional<HostId> StatusAnnouncer::ChooseProxy(HostId host,
                                                   std::optional<HostId> failed_proxy) const {
  const size_t failed_distance = GetHashDistance(host, failed_proxy.value_or(host));
  std::optional<HostId> proxy;
  HashOrder(*services_.options.membership, host).VisitHosts(1, [&](HostId candidate) {
    if (candidate == services_.options.host) return false;
    if (GetHashDistance(host, candidate) > failed_distance && !peers_.IsUnreachable(candidate) &&
        !peers_.HasShutDown(candidate) &&
        peers_.HasCapability(candidate, Capability::kStatusProxy)) {
      proxy = candidate;
    }
    return !proxy;
  });
  return proxy;
}

void StatusAnnouncer::RequestProxy(Id id) {
  const auto [key, host] = id;
  Announcement& announcement = announcements_.at(id);
  Delegation& delegation = *announcement.delegation;
  const Duration renewal_interval = GetProxyRenewalInterval();
  if (services_.now >= announcement.urgency.end || announcement.removal_time != kNever) {
    delegation.proxy.reset();
  } else if (!std::exchange(delegation.is_acknowledged, false)) {
    if (announcement.retry.GetUrgency().end < announcement.urgency.end)
      announcement.retry.AwaitAnswer(host, 0s, announcement.urgency);
    delegation.proxy = ChooseProxy(host, delegation.proxy);
  }
  if (!delegation.proxy) return delegation.timer.Set(services_.now + renewal_interval);
  delegation.timeout = std::clamp(2 * delegation.timeout, kProxyTimeout, renewal_interval);
  delegation.timer.Set(services_.now + delegation.timeout);
  transmitter_.Post(*delegation.proxy, StatusProxyFrame{key, announcement.frame.outcome, host},
                    kLazyDelay);
}

void StatusAnnouncer::HandleProxyFrame(HostId peer, const StatusProxyFrame& frame) {
  const Duration renewal_interval = GetProxyRenewalInterval();
  if (!frame.is_ack) {
    if (!services_.options.membership->Contains(frame.host)) return;
    // The end is rounded, because each change of it postpones the next retry.
    const Duration lease = 2 * renewal_interval;
    const Time end(lease * (services_.now.time_since_epoch() / lease + 2));
    AnnounceStatus(frame.host, {frame.key, frame.outcome},
                   {.send_delay = kPacedDelay, .urgency = GetDemotionUrgency(end), .expiry = end});
    return transmitter_.Post(
        peer, StatusProxyFrame{frame.key, frame.outcome, frame.host, /*is_ack=*/true}, kPacedDelay);
  }
  const auto found = announcements_.find({frame.key, frame.host});
  if (found == announcements_.end()) return;
  Announcement& announcement = found->second;
  Delegation* delegation = announcement.delegation.get();
  if (delegation == nullptr || delegation->proxy != peer ||
      !frame.outcome.Covers(announcement.frame.outcome)) {
    return;
  }
  delegation->is_acknowledged = true;
  delegation->timeout = {};
  delegation->timer.Set(services_.now + services_.AddJitter(renewal_interval));
  // This host still needs its own acknowledgement, and the lead's frame has further fields.
  if (announcement.retry.GetUrgency().has_demotion)
    announcement.retry.AwaitAnswer(frame.host, kProxyTimeout, Urgency::kBackground);
}

void StatusAnnouncer::HandleRestart(HostId peer) {
  for (auto& [id, announcement] : announcements_) {
    if (announcement.delegation && announcement.delegation->proxy == peer)
      StartRetries(id, announcement, 0s);
  }
}

void StatusAnnouncer::HandleTimeout(Id id) {
  Announcement& announcement = announcements_.at(id);
  if (UpdateRemoval(id.second, announcement)) {
    announcements_.erase(id);
  } else if (announcement.removal_time == kNever) {
    transmitter_.Post(id.second, announcement.frame);
  }
}

// A new host with the id of a removed one gets its manifests for copy_retention, and then needs
// their outcomes. So does a host that is listed again, which queries the lead only at the deadline.
bool StatusAnnouncer::UpdateRemoval(HostId host, Announcement& announcement) {
  if (services_.options.membership->IsRemoved(host)) {
    announcement.retry.Stop();
    announcement.removal_time = std::min(announcement.removal_time, services_.now);
    if (announcement.expiry == kNever)
      return services_.now >= announcement.removal_time + services_.options.copy_retention;
    return !announcement.frame.outcome.HasEnded() || services_.now >= announcement.expiry;
  }
  if (std::exchange(announcement.removal_time, kNever) != kNever)
    announcement.retry.AwaitAnswer(host, services_.AddJitter(kSweepInterval / 5),
                                   Urgency::kBackground);
  return services_.now >= announcement.expiry;
}

// A retry waits for as long as its host is unreachable, so it cannot notice its own expiry.
void StatusAnnouncer::SweepSlice() {
  auto entry = announcements_.lower_bound(sweep_cursor_);
  for (size_t count = 0; count < kSliceSize && entry != announcements_.end(); ++count) {
    entry = UpdateRemoval(entry->first.second, entry->second) ? announcements_.erase(entry)
                                                              : std::next(entry);
  }
  const bool is_done = entry == announcements_.end();
  sweep_cursor_ = is_done ? Id{} : entry->first;
  if (!announcements_.empty())
    sweep_timer_.Set(services_.now + (is_done ? kSweepInterval : kSliceInterval));
}

void StatusAnnouncer::HandleAck(HostId peer, const StatusAckFrame& frame) {
  const auto found = announcements_.find({frame.key, peer});
  if (found != announcements_.end() && frame.outcome.Covers(found->second.frame.outcome) &&
      frame.flow_count == found->second.frame.flow_count) {
    announcements_.erase(found);
  }
}

void StatusAnnouncer::QueryDeputies(CoflowKey key) {
  const Membership& membership = *services_.options.membership;
  const auto end = announcements_.upper_bound({key, kUnknownHost});
  for (auto entry = announcements_.lower_bound({key, 0}); entry != end; ++entry) {
    const HostId receiver = entry->first.second;
    // A moved receiver can have flows without any fact.
    if (entry->second.expiry != kNever || membership.Contains(receiver) ||
        entry->second.frame.outcome.IsMoved(receiver))
      continue;
    QueryDeputy(key, receiver, /*is_running=*/false);
  }
}

void StatusAnnouncer::QueryDeputy(CoflowKey key, HostId receiver, bool is_running) {
  OutcomeCheckFrame frame{.lead = services_.options.host, .key = key, .absent_receiver = receiver};
  if (is_running) frame.released_flow_count = 0;
  const auto has_run = [&](HostId host) {
    return host == services_.options.host || peers_.GetBootId(host) != 0;
  };
  std::vector<HostId> hosts = ListLikelyVoters(services_.options, receiver, kVoterCount, has_run);
  // If those are down, the witnesses are later candidates. So each query also goes to a range at a
  // random offset, of which each power of two is equally likely.
  const HashOrder order(*services_.options.membership, receiver);
  const auto bit_count = static_cast<size_t>(std::bit_width(order.GetEndOffset()));
  const size_t max_offset = size_t{1} << (services_.random() % bit_count);
  size_t count = 0;
  order.VisitHosts(services_.random() % max_offset, [&](HostId host) {
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
    return ++count < kVoterCount;
  });
  for (const HostId host : hosts) transmitter_.Post(host, frame, kPacedDelay);
}

size_t StatusAnnouncer::CountUnacknowledgedSuccesses() const {
  return std::ranges::count_if(announcements_, [&](const auto& entry) {
    return entry.second.expiry == kNever &&
           !services_.options.membership->IsRemoved(entry.first.second);
  });
}

bool StatusAnnouncer::IsAwaitingReceiver(CoflowKey key) const {
  return std::any_of(announcements_.lower_bound({key, 0}),
                     announcements_.upper_bound({key, kUnknownHost}),
                     [](const auto& entry) { return entry.second.expiry == kNever; });
}

}  // namespace coflow
