#include "core/port/threshold_table.h"

namespace coflow {
namespace {

constexpr Duration kThresholdInterval = 5ms;
// Counts for the time on the way, so that a state that is passed on and on still becomes stale.
constexpr Duration kThresholdHopAge = 3ms;
constexpr Duration kScanIntervalPerEntry = 200us;
constexpr int kReportsPerTimeout = 4;
constexpr size_t kMaxThresholdCount = 4096;
// A datagram carries this many states about its sender, and as many thresholds and suspects among
// the other hosts.
constexpr size_t kMaxCarriedCount = 2;
// A host of a large cluster hears a few hundred different states a second.
constexpr size_t kMaxStateHashCount = 1500;

uint64_t HashState(const ThresholdFrame& frame) {
  const auto& [scope, author, age_ms, user_share, state] = frame;
  const auto fields = std::to_array<uint32_t>(
      {scope.uid, scope.service, static_cast<uint32_t>(scope.role), scope.host, author,
       static_cast<uint32_t>(state.threshold.value_or(INT32_MAX)), state.timeout_ms, state.delay,
       state.baseline, state.expired_share, state.running_count});
  return ComputeChecksum(std::as_bytes(std::span(fields)));
}

bool IsSharedEvidence(const ThresholdScope& scope, const OverloadController& controller, Time now) {
  return scope.service == kStoredService && scope.role == HostRole::kParticipant &&
         controller.IsSuspect(now);
}

bool IsSharedByLeads(const ThresholdScope& scope) { return scope.host == kUnknownHost; }

bool StartsCirculation(const ThresholdScope& scope, const OverloadController& controller,
                       Time now) {
  return controller.IsShedding(now) ||
         (IsSharedByLeads(scope) && controller.IsActive(now) && controller.HasLongQueue());
}

}  // namespace

bool ThresholdTable::IsCirculating(const ThresholdScope& scope) const {
  const auto found = entries_.find(scope);
  return found != entries_.end() && services_.now <= found->second.circulation_expiry;
}

const OverloadController* ThresholdTable::FindRemoteEvidence(const ThresholdScope& scope) const {
  if (!IsCirculating(scope)) return nullptr;
  const Entry& entry = entries_.at(scope);
  return entry.author != services_.options.host && !entry.controller.IsShedding(services_.now)
             ? &entry.controller
             : nullptr;
}

void ThresholdTable::Store(const ThresholdScope& scope, const OverloadController& controller,
                           HostId author) {
  if (entries_.size() >= kMaxThresholdCount && !entries_.contains(scope)) return;
  Entry& entry = entries_[scope];
  entry.controller = controller;
  entry.author = author;
  if (StartsCirculation(scope, controller, services_.now))
    entry.circulation_expiry = controller.GetExpiry();
  AddToRotation(scope, entry);
}

const OverloadController* ThresholdTable::Find(const ThresholdScope& scope) const {
  const auto found = entries_.find(scope);
  return found == entries_.end() ? nullptr : &found->second.controller;
}

bool ThresholdTable::HasSpareCapacity(const ThresholdScope& scope, Time time) const {
  const Entry& entry = entries_.at(scope);
  const OverloadController& controller = entry.controller;
  return entry.author == scope.host && !controller.HasQueue() &&
         controller.GetUpdateTime() > time - controller.GetTimeUnit();
}

void ThresholdTable::HandleFrame(HostId peer, const ThresholdFrame& frame) {
  const ThresholdScope& scope = frame.scope;
  if (frame.user_share > 0)
    shares_.RecordRemoteShare(scope.uid, 1.0 * frame.user_share / UINT8_MAX);
  if (frame.author == services_.options.host) return;
  // The threshold of one lead concerns only the hosts that it calls.
  if (scope.role == HostRole::kLead && !IsSharedByLeads(scope) && scope.host != peer) return;
  // `age_ms` omits the time in the network, so a copy that has come back through a slow host would
  // seem newer than the state itself. Only its author can have repeated an update.
  if (RecordFirstArrival(frame) || peer == frame.author) MergeFrame(scope, frame);
}

bool ThresholdTable::RecordFirstArrival(const ThresholdFrame& frame) {
  if (state_hashes_.size() >= kMaxStateHashCount)
    older_state_hashes_ = std::exchange(state_hashes_, {});
  const auto hash = static_cast<uint32_t>(HashState(frame));
  return state_hashes_.insert(hash).second && !older_state_hashes_.contains(hash);
}

void ThresholdTable::MergeFrame(const ThresholdScope& scope, const ThresholdFrame& frame) {
  const Time now = services_.now;
  OverloadController heard(scope.role);
  heard.SetState(frame.state, now - frame.age_ms * 1ms - services_.socket_delay);
  const OverloadController* known = Find(scope);
  const bool is_newer = known == nullptr || heard.GetUpdateTime() > known->GetUpdateTime();
  // Samples that refute the shared evidence must spread as far as those that confirm it.
  bool is_accepted = is_newer && (IsSharedByLeads(scope)
                                      ? StartsCirculation(scope, heard, now) || IsCirculating(scope)
                                      : IsSharedEvidence(scope, heard, now));
  // A state with a queue and without a threshold is evidence for one, and not its end.
  const auto is_evidence = [&](const OverloadController& controller) {
    return IsSharedByLeads(scope) ? controller.HasLongQueue() : controller.HasQueue();
  };
  if (known != nullptr && known->IsShedding(now)) {
    is_accepted = is_newer && (heard.IsShedding(now) || !is_evidence(heard));
  } else if (heard.IsShedding(now)) {
    is_accepted = is_newer || is_evidence(*known);
  }
  if (is_accepted) Store(scope, heard, frame.author);
}

void ThresholdTable::Publish(const ThresholdScope& scope, const OverloadController& controller) {
  const HostId self = services_.options.host;
  if (controller.GetUpdateTime() != services_.now) return;  // It has ignored the sample.
  Store(scope, controller, self);
  if (ThresholdScope{scope.uid, scope.service, HostRole::kLead, self} != scope &&
      (StartsCirculation(scope, controller, services_.now) ||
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

void ThresholdTable::AddToRotation(const ThresholdScope& scope, Entry& entry) {
  std::vector<ThresholdScope>* rotation = nullptr;
  if (services_.now > entry.circulation_expiry) {
    if (IsSharedEvidence(scope, entry.controller, services_.now)) rotation = &suspect_scopes_;
  } else if (scope.host == services_.options.host) {
    rotation = &own_scopes_;
  } else if (scope.role != HostRole::kLead || IsSharedByLeads(scope) ||
             shares_.ComputeLocalShare(scope.uid)) {
    // The state of one lead is returned only for its `user_share`.
    rotation = &other_scopes_;
  }
  if (rotation != nullptr && std::exchange(entry.rotation, rotation) != rotation)
    rotation->push_back(scope);
}

void ThresholdTable::ScanEntries() {
  const Time now = services_.now;
  absl::erase_if(entries_, [&](const auto& pair) {
    return now > pair.second.circulation_expiry && !pair.second.controller.IsActive(now);
  });
  for (auto* rotation : {&own_scopes_, &other_scopes_, &suspect_scopes_}) rotation->clear();
  for (auto& [scope, entry] : entries_) {
    entry.rotation = nullptr;
    AddToRotation(scope, entry);
  }
  next_scan_time_ = now + kScanIntervalPerEntry * std::ssize(entries_);
}

void ThresholdTable::Poll() {
  const Time now = services_.now;
  if (entries_.empty() || now < poll_time_ + kThresholdInterval) return;
  unsent_scope_.reset();
  shares_.Decay(now - std::exchange(poll_time_, now));
  if (now >= next_scan_time_) ScanEntries();
  std::vector<std::byte> frames;
  frames.reserve(3 * kMaxCarriedCount * sizeof(ThresholdFrame));
  for (const auto* scopes : {&own_scopes_, &other_scopes_, &suspect_scopes_}) {
    for (size_t index = 0; index < std::min(scopes->size(), kMaxCarriedCount); ++index) {
      const ThresholdScope& scope = (*scopes)[(rotation_index_ + index) % scopes->size()];
      EncodeFrame(frames, MakeFrame(scope, entries_.at(scope)));
    }
  }
  rotation_index_ += kMaxCarriedCount;
  transmitter_.SetPiggybackFrames(std::move(frames));
}

}  // namespace coflow
