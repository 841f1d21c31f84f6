#include "core/status/witness_group.h"

#include <fmt/format.h>

namespace coflow {
namespace {

// A witness that responds to nothing during this many ticks is lost. Ticks are counted, and not
// time, so that a pause of this host does not look like a loss of the others.
constexpr int kTicksPerLossTimeout = 6;
constexpr size_t kScanRangeFactCount = 64;

bool IsWitnessLost(const WitnessLink& link) {
  return link.silent_tick_count > kTicksPerLossTimeout;
}

}  // namespace

WitnessLink::WitnessLink(WitnessGroup& group, HostId witness)
    : host(witness),
      request_id(group.services_.random()),
      stream(group.services_, group.transmitter_, group.peers_, group.log_, witness),
      retry(group.peers_, [this, &group] {
        // Of the responses, only a page can exceed a path's MTU.
        if (state == WitnessState::kScanning && retry.GetAttemptCount() > 2) {
          group.peers_.CheckPathMtu(host);
        }
        group.SendRequest(*this);
      }) {}

Time WitnessLink::ConvertTime(Time time, Time now) const {
  constexpr Duration kOffsetNoise = 100us;
  const Duration lag = first_clock_offset - clock_offset;
  if (time <= now || lag <= kOffsetNoise) return time + clock_offset;
  const double lag_rate = std::chrono::duration<double>(lag) / (clock_offset_time - request_time);
  return time + clock_offset -
         Scale(time - clock_offset_time, std::min(lag_rate, kClockRateTolerance));
}

WitnessGroup::WitnessGroup(NodeServices& services, Transmitter& transmitter, Peers& peers,
                           LogWriter& log, FactTable& table, Delegate& delegate)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      log_(log),
      table_(table),
      delegate_(delegate),
      candidate_request_id_(services.random()),
      search_timer_(services.timers, [this] { FinishQueryIfReady(); }),
      silence_timer_(services.timers,
                     [this] {
                       QueryHosts(ListFormerCandidates());
                       silence_timer_.Set(services_.now + services_.options.outcome_timeout);
                     }),
      tick_timer_(services.timers, [this] { HandleTick(); }) {}

void WitnessGroup::Start() {
  witnesses_ = table_.GetWitnesses();
  silence_timer_.Set(services_.now + services_.options.outcome_timeout / 4);
  HandleMembership();
}

void WitnessGroup::StartHeartbeats() {
  if (tick_timer_.IsSet()) return;
  tick_timer_.Set(services_.now + services_.options.host_loss_timeout / kTicksPerLossTimeout);
}

WitnessLink* WitnessGroup::FindLink(HostId host) {
  const auto link = std::ranges::find(links_, host, &WitnessLink::host);
  return link == links_.end() ? nullptr : &*link;
}

size_t WitnessGroup::GetDistance(HostId host) const {
  return static_cast<HostId>(host - services_.options.host);
}

// A host whose only possible witness is lost goes on alone.
size_t WitnessGroup::GetWriteQuorum() const {
  return links_.size() == 1 && IsWitnessLost(links_.front()) ? 0 : (links_.size() + 1) / 2;
}

// A silent witness counts, because it may be paused while this host's own disk is the lost one.
size_t WitnessGroup::GetReadQuorum() const { return links_.empty() ? 0 : links_.size() / 2 + 1; }

std::vector<HostId> WitnessGroup::ListCandidates(size_t count) const {
  const Membership& membership = *services_.options.membership;
  const size_t id_count = membership.link_mbps.size();
  std::vector<HostId> hosts;
  for (size_t distance = 1; distance < id_count && hosts.size() < count; ++distance) {
    const auto host = static_cast<HostId>((services_.options.host + distance) % id_count);
    if (membership.Contains(host) && !storeless_hosts_.contains(host) &&
        std::ranges::count(witnesses_.hosts, host) == 0) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

bool WitnessGroup::UpdateLinks() {
  std::vector<HostId>& hosts = witnesses_.hosts;
  std::erase_if(hosts, [&](HostId host) {
    return host == services_.options.host || !services_.options.membership->Contains(host) ||
           storeless_hosts_.contains(host);
  });
  for (const HostId host : ListCandidates(kWitnessCount - hosts.size())) hosts.push_back(host);
  bool has_changed = links_.remove_if([&](const WitnessLink& link) {
    return std::ranges::count(hosts, link.host) == 0;
  }) > 0;
  for (const HostId host : hosts) {
    if (FindLink(host) != nullptr) continue;
    has_changed = true;
    StartRequest(links_.emplace_back(*this, host));
  }
  return has_changed;
}

void WitnessGroup::HandleMembership() {
  StartHeartbeats();
  const bool has_changed = UpdateLinks();
  if (is_querying_) {
    FinishQueryIfReady();
  } else if (has_changed) {
    StartEpoch();
  }
}

void WitnessGroup::FinishQueryIfReady() {
  const size_t response_count =
      std::ranges::count(links_, WitnessState::kIdle, &WitnessLink::state);
  if (response_count < GetWriteQuorum() || (witnesses_.epoch == 0 && !FinishSearch())) return;
  is_querying_ = false;
  search_timer_.Stop();
  silence_timer_.Stop();
  candidate_request_id_ = services_.random();
  StartEpoch();
}

absl::btree_set<HostId> WitnessGroup::ListFormerCandidates() const {
  constexpr size_t kSearchedHostCount = 16;
  std::vector<HostId> hosts = ListCandidates(kUnknownHost);
  const auto count = static_cast<ptrdiff_t>(std::min(hosts.size(), kSearchedHostCount));
  absl::btree_set<HostId> candidates(hosts.begin(), hosts.begin() + count);
  std::ranges::partial_sort(hosts, hosts.begin() + count / 2);
  candidates.insert(hosts.begin(), hosts.begin() + count / 2);
  return candidates;
}

void WitnessGroup::QueryHosts(const absl::btree_set<HostId>& hosts) {
  for (const HostId host : hosts) transmitter_.Post(host, WitnessOpenFrame{candidate_request_id_});
}

// A host of which no witness has a record is usually new. But it may have lost its disk while hosts
// were added behind it, so more hosts are queried.
bool WitnessGroup::FinishSearch() {
  constexpr int kMaxSearchRoundCount = 3;
  if (search_round_count_ == 0) searched_hosts_ = ListFormerCandidates();
  if (searched_hosts_.empty()) return true;
  if (search_timer_.IsSet()) return false;
  if (search_round_count_++ == kMaxSearchRoundCount) return true;
  QueryHosts(searched_hosts_);
  search_timer_.Set(services_.now + transmitter_.GetRtt().GetRetransmissionTimeout());
  return false;
}

void WitnessGroup::StartEpoch(HostId new_host) {
  ++witnesses_.epoch;
  table_.SetWitnesses(witnesses_);
  log_.WaitUntilDurable(0s, [this, epoch = witnesses_.epoch] {
    durable_epoch_ = epoch;
    AdoptEpochIfStored();
  });
  for (WitnessLink& link : links_) {
    if (link.host != new_host) OpenSession(link);
  }
}

// A host whose disk is full goes on without it, because its jobs must read and release their flows.
void WitnessGroup::AdoptEpochIfStored() {
  const size_t session_count = std::ranges::count_if(links_, &WitnessLink::HasSession);
  if (!is_querying_ && session_count >= GetWriteQuorum() &&
      (durable_epoch_ == witnesses_.epoch || log_.GetStore().GetWriteError())) {
    epoch_ = witnesses_.epoch;
    for (WitnessLink& link : links_) {
      if (link.state < WitnessState::kOpening) OpenSession(link);
    }
  }
  delegate_.HandleProgress();
}

void WitnessGroup::OpenSession(WitnessLink& link) {
  SetState(link.state, WitnessState::kOpening);
  link.request_id = services_.random();
  link.request_time = services_.now;
  link.scan_cursor = {};
  link.stream.StartSession(0);
  StartRequest(link);
  StartHeartbeats();
}

void WitnessGroup::StartRequest(WitnessLink& link) {
  const Duration sync_time = link.state == WitnessState::kOpening ? log_.GetSyncLatency() : 0s;
  link.retry.AwaitAnswer(link.host, transmitter_.GetRtt().GetRetransmissionTimeout() + sync_time,
                         Urgency{services_.now + services_.options.host_loss_timeout});
  SendRequest(link);
}

void WitnessGroup::RepeatRequests() {
  const size_t session_count = std::ranges::count_if(links_, &WitnessLink::HasSession);
  if (session_count >= GetWriteQuorum() || services_.now < next_repeat_time_) return;
  next_repeat_time_ = services_.now + transmitter_.GetRtt().GetRetransmissionTimeout();
  for (WitnessLink& link : links_) {
    if (link.retry.IsRunning()) SendRequest(link);
  }
}

void WitnessGroup::SendRequest(WitnessLink& link) {
  if (!link.HasSession()) {
    WitnessOpenFrame frame{link.request_id};
    if (link.state == WitnessState::kOpening) frame.witnesses = witnesses_;
    return transmitter_.Post(link.host, frame);
  }
  const FactTable::Map& facts = table_.GetFacts();
  auto last = facts.lower_bound(link.scan_cursor);
  for (size_t count = 0; count < kScanRangeFactCount && last != facts.end(); ++count) ++last;
  const FactId end = last == facts.end() ? kEndFactId : last->first;
  transmitter_.Post(link.host, WitnessScanFrame{link.stream.GetSession(), link.scan_cursor, end,
                                                table_.ComputeDigest(link.scan_cursor, end)});
}

void WitnessGroup::HandleState(HostId peer, const WitnessStateFrame& frame) {
  WitnessLink* link = FindLink(peer);
  if (frame.request_id != (link != nullptr ? link->request_id : candidate_request_id_)) return;
  searched_hosts_.erase(peer);
  if (is_querying_ && frame.witnesses.epoch > witnesses_.epoch) witnesses_ = frame.witnesses;
  if (!frame.has_store) {
    storeless_hosts_.insert(peer);
    return HandleMembership();
  }
  if (link == nullptr) return is_querying_ ? HandleMembership() : HandleCandidate(peer);
  if (link->state != WitnessState::kQuerying && link->state != WitnessState::kOpening) return;
  link->response = frame;
  link->first_clock_offset = link->clock_offset = frame.clock.time - services_.now;
  link->clock_offset_time = services_.now;
  link->silent_tick_count = 0;
  if (link->state == WitnessState::kQuerying) {
    SetState(link->state, WitnessState::kIdle);
    link->retry.Stop();
    HandleMembership();
  } else if (frame.session == 0) {
    // An earlier incarnation left a higher epoch at fewer hosts than a quorum.
    witnesses_.epoch = std::max(witnesses_.epoch, frame.witnesses.epoch);
    StartEpoch();
  } else {
    SetState(link->state, WitnessState::kScanning);
    link->stream.StartSession(frame.session);
    delegate_.HandleSession(*link);
    StartRequest(*link);
    AdoptEpochIfStored();
  }
}

void WitnessGroup::HandleAck(HostId peer, const WitnessAckFrame& frame) {
  WitnessLink* link = FindLink(peer);
  if (link == nullptr) return is_querying_ ? QueryHosts({peer}) : SendDismissal(peer);
  if (!link->HasSession() || frame.session != link->stream.GetSession()) return;
  if (frame.result == WriteResult::kNoSession) return OpenSession(*link);
  link->clock_offset = frame.time - services_.now;
  link->clock_offset_time = services_.now;
  link->silent_tick_count = 0;
  link->stream.HandleAck(frame);
  delegate_.HandleProgress();
}

void WitnessGroup::HandlePage(HostId peer, const WitnessPageFrame& frame) {
  WitnessLink* link = FindLink(peer);
  if (link == nullptr || link->state != WitnessState::kScanning ||
      frame.session != link->stream.GetSession() || frame.begin != link->scan_cursor) {
    return;
  }
  link->silent_tick_count = 0;
  if (frame.facts) delegate_.HandleDifference(*link, frame);
  link->scan_cursor = frame.end;
  if (frame.end != kEndFactId) return StartRequest(*link);
  link->retry.Stop();
  delegate_.HandleScanEnd(*link);
  SetState(link->state, WitnessState::kScanned);
  // The witness learns that its replica is complete, once this host has caught up.
  link->stream.AppendChange({.watermark = delegate_.GetCompleteVersion()});
  delegate_.HandleProgress();
}

void WitnessGroup::HandleIncarnation(HostId peer, bool has_restarted) {
  if (has_restarted) storeless_hosts_.erase(peer);
  WitnessLink* link = FindLink(peer);
  if (link == nullptr) return QueryCandidates();
  if (link->HasSession()) {
    if (has_restarted) OpenSession(*link);
  } else if (link->state != WitnessState::kIdle) {
    StartRequest(*link);
  }
}

// A heartbeat is an empty change, so it also finds a witness that runs but cannot write.
void WitnessGroup::HandleTick() {
  bool is_active = false;
  for (WitnessLink& link : links_) {
    if (link.state == WitnessState::kIdle) continue;
    if (link.state == WitnessState::kScanned && link.stream.GetQueueLength() == 0) {
      if (table_.GetFacts().empty()) continue;
      link.stream.AppendChange({});
    }
    is_active = true;
    if (++link.silent_tick_count != kTicksPerLossTimeout + 1) continue;
    services_.environment.LogWarning(
        fmt::format("witness host {} has stored nothing for host_loss_timeout", link.host));
    if (link.HasSession()) OpenSession(link);  // Frees its queue.
  }
  if (is_active) StartHeartbeats();
  if (is_querying_) return FinishQueryIfReady();
  QueryCandidates();
  AdoptEpochIfStored();
}

// A node with an empty disk queries the nearest hosts, so they become witnesses again on returning.
void WitnessGroup::QueryCandidates() {
  const bool has_lost_witness = std::ranges::any_of(links_, IsWitnessLost);
  for (const HostId host : ListCandidates(2 * kWitnessCount)) {
    const auto is_farther = [&](HostId other) { return GetDistance(other) > GetDistance(host); };
    if (has_lost_witness || std::ranges::any_of(witnesses_.hosts, is_farther)) {
      SendDismissal(host);
    }
  }
}

// The host responds only after a sync, which shows that it could be a witness.
void WitnessGroup::SendDismissal(HostId host) {
  if (epoch_ != witnesses_.epoch || delegate_.GetCompleteVersion() == FactVersion{}) return;
  transmitter_.Post(host, WitnessOpenFrame{candidate_request_id_, witnesses_});
}

void WitnessGroup::HandleCandidate(HostId host) {
  const auto replaced = std::ranges::max_element(links_, {}, [&](const WitnessLink& link) {
    return std::pair(IsWitnessLost(link), GetDistance(link.host));
  });
  const auto is_ready = [&](const WitnessLink& link) {
    return &link == &*replaced ||
           (link.state == WitnessState::kScanned && link.silent_tick_count <= 1);
  };
  if (replaced == links_.end() || !std::ranges::all_of(links_, is_ready) ||
      (!IsWitnessLost(*replaced) && GetDistance(host) > GetDistance(replaced->host))) {
    return;
  }
  services_.environment.LogWarning(
      fmt::format("host {} replaces host {} as a witness", host, replaced->host));
  ++services_.metrics.witnesses_replaced;
  std::ranges::replace(witnesses_.hosts, replaced->host, host);
  candidate_request_id_ = services_.random();
  UpdateLinks();
  StartEpoch(host);
}

}  // namespace coflow
