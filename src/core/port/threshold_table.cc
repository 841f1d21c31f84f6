#include "core/port/threshold_table.h"

namespace coflow {
namespace {

constexpr Duration kThresholdInterval = 5ms;
// Counts for the time on the way, so that a state that is passed on and on still becomes stale.
constexpr Duration kThresholdHopAge = 3ms;
constexpr int kReportsPerTimeout = 4;
constexpr size_t kMaxThresholdCount = 4096;
// A datagram carries this many states about its sender, and as many thresholds and suspects among
// the other hosts.
constexpr size_t kMaxCarriedCount = 2;

bool IsSharedEvidence(const ThresholdScope& scope, const OverloadController& controller, Time now) {
  return scope.service == kStoredService && scope.role == HostRole::kParticipant &&
         controller.IsSuspect(now);
}

}  // namespace

void ThresholdTable::Store(const ThresholdScope& scope, const OverloadController& controller,
                           HostId author) {
  if (entries_.size() >= kMaxThresholdCount && !entries_.contains(scope)) return;
  Entry& entry = entries_[scope];
  entry.controller = controller;
  entry.author = author;
  if (controller.IsShedding(services_.now)) entry.threshold_expiry = controller.GetExpiry();
}

const OverloadController* ThresholdTable::Find(const ThresholdScope& scope) const {
  const auto found = entries_.find(scope);
  return found == entries_.end() ? nullptr : &found->second.controller;
}

bool ThresholdTable::HasSpareCapacity(const ThresholdScope& scope, Time time) const {
  const auto& [controller, author, threshold_expiry] = entries_.at(scope);
  return author == scope.host && !controller.HasQueue() &&
         controller.GetUpdateTime() > time - controller.GetTimeUnit();
}

void ThresholdTable::HandleFrame(HostId peer, const ThresholdFrame& frame) {
  const ThresholdScope& scope = frame.scope;
  if (frame.user_share > 0)
    shares_.RecordRemoteShare(scope.uid, 1.0 * frame.user_share / UINT8_MAX);
  if (frame.author == services_.options.host) return;
  // The threshold of one lead concerns only the hosts that it calls.
  if (scope.role != HostRole::kLead || scope.host == kUnknownHost || scope.host == peer) {
    MergeFrame(scope, frame);
  }
}

void ThresholdTable::MergeFrame(const ThresholdScope& scope, const ThresholdFrame& frame) {
  const Time now = services_.now;
  OverloadController heard(scope.role);
  heard.SetState(frame.state, now - frame.age_ms * 1ms - services_.socket_delay);
  const OverloadController* known = Find(scope);
  const bool is_newer = known == nullptr || heard.GetUpdateTime() > known->GetUpdateTime();
  // A state with a queue and without a threshold is evidence for one, and not its end.
  bool is_accepted = is_newer && IsSharedEvidence(scope, heard, now);
  if (known != nullptr && known->IsShedding(now)) {
    is_accepted = is_newer && (heard.IsShedding(now) || !heard.HasQueue());
  } else if (heard.IsShedding(now)) {
    is_accepted = is_newer || known->HasQueue();
  }
  if (is_accepted) Store(scope, heard, frame.author);
}

void ThresholdTable::Publish(const ThresholdScope& scope, const OverloadController& controller) {
  const HostId self = services_.options.host;
  Store(scope, controller, self);
  if (ThresholdScope{scope.uid, scope.service, HostRole::kLead, self} != scope &&
      (controller.IsShedding(services_.now) ||
       IsSharedEvidence(scope, controller, services_.now)) &&
      entries_.contains(scope)) {
    unsent_scope_ = scope;
  }
}

void ThresholdTable::SendUpdate(HostId peer) {
  const std::optional<ThresholdScope> scope = std::exchange(unsent_scope_, std::nullopt);
  if (!scope || peer == scope->host || services_.now < next_update_time_) return;
  const Entry& entry = entries_.at(*scope);
  next_update_time_ = services_.now + entry.controller.GetTimeUnit() / kReportsPerTimeout;
  transmitter_.Post(peer, MakeFrame(*scope, entry));
}

ThresholdFrame ThresholdTable::MakeFrame(const ThresholdScope& scope, const Entry& entry) const {
  const Duration age = services_.now - entry.controller.GetUpdateTime() + kThresholdHopAge;
  const std::optional<double> share = shares_.ComputeLocalShare(scope.uid);
  return {.scope = scope,
          .author = entry.author,
          .age_ms = static_cast<uint32_t>(age / 1ms),
          .user_share = static_cast<uint8_t>(share ? std::ceil(*share * UINT8_MAX) : 0),
          .state = entry.controller.GetState()};
}

void ThresholdTable::Poll() {
  const Time now = services_.now;
  if (entries_.empty() || now < poll_time_ + kThresholdInterval) return;
  unsent_scope_.reset();
  shares_.Decay(now - std::exchange(poll_time_, now));
  absl::erase_if(entries_, [&](const auto& pair) {
    return now > pair.second.threshold_expiry && !pair.second.controller.IsActive(now);
  });
  std::vector<ThresholdScope> own_scopes;
  std::vector<ThresholdScope> other_scopes;
  std::vector<ThresholdScope> suspect_scopes;
  for (const auto& [scope, entry] : entries_) {
    if (now > entry.threshold_expiry) {
      if (IsSharedEvidence(scope, entry.controller, now)) suspect_scopes.push_back(scope);
      continue;
    }
    if (scope.host == services_.options.host) {
      own_scopes.push_back(scope);
    } else if (scope.role != HostRole::kLead || scope.host == kUnknownHost ||
               shares_.ComputeLocalShare(scope.uid)) {
      // The state of one lead is returned only for its `user_share`.
      other_scopes.push_back(scope);
    }
  }
  std::vector<std::byte> frames;
  for (const auto& scopes :
       {std::span(own_scopes), std::span(other_scopes), std::span(suspect_scopes)}) {
    for (size_t index = 0; index < std::min(scopes.size(), kMaxCarriedCount); ++index) {
      const ThresholdScope& scope = scopes[(rotation_index_ + index) % scopes.size()];
      EncodeFrame(frames, MakeFrame(scope, entries_.at(scope)));
    }
  }
  rotation_index_ += kMaxCarriedCount;
  transmitter_.SetPiggybackFrames(std::move(frames));
}

}  // namespace coflow
