#include "core/port/threshold_table.h"

#include <limits>

namespace coflow {
namespace {

constexpr Duration kThresholdLifetime = 600ms;
// An expired threshold is remembered, so that a delayed copy of it does not count as new.
constexpr Duration kThresholdMemory = 2s;
constexpr double kThresholdRisePerSecond = 0.7;
// Counts for the time on the way, so that a threshold that is passed on and on still expires.
constexpr Duration kThresholdHopAge = 2ms;
constexpr size_t kMaxThresholdCount = 8192;
constexpr size_t kMaxCarriedOwnCount = 3;

}  // namespace

double ThresholdTable::Entry::GetThreshold(Time now) const {
  const std::chrono::duration<double> age = now - issue_time;
  if (age > kThresholdLifetime) return std::numeric_limits<double>::infinity();
  return frame.threshold / kThresholdScale + kThresholdRisePerSecond * age.count();
}

void ThresholdTable::Add(HostId peer, const ThresholdFrame& frame) {
  const HostId self = services_.options.host;
  if (frame.scope.host == self && peer != self) return;
  const auto found = entries_.find(frame.scope);
  if (found == entries_.end() ? entries_.size() >= kMaxThresholdCount && peer != self
                              : frame.issue_time <= found->second.frame.issue_time) {
    return;
  }
  entries_.insert_or_assign(found, frame.scope, Entry{frame, services_.now - frame.age_ms * 1ms});
}

void ThresholdTable::Update() {
  const Time now = services_.now;
  absl::erase_if(entries_,
                 [&](const auto& pair) { return now > pair.second.issue_time + kThresholdMemory; });
  const auto get_threshold = [&](const Entry* entry) { return entry->GetThreshold(now); };
  std::vector<const Entry*> carried;
  const Entry* strictest_heard = nullptr;
  for (const auto& [scope, entry] : entries_) {
    if (now > entry.issue_time + kThresholdLifetime) continue;
    if (scope.host == services_.options.host) {
      carried.push_back(&entry);
    } else if (strictest_heard == nullptr ||
               get_threshold(&entry) < get_threshold(strictest_heard)) {
      strictest_heard = &entry;
    }
  }
  std::ranges::stable_sort(carried, {}, get_threshold);
  carried.resize(std::min(carried.size(), kMaxCarriedOwnCount));
  if (strictest_heard != nullptr) carried.push_back(strictest_heard);
  std::vector<std::byte> frames;
  for (const Entry* entry : carried) {
    ThresholdFrame frame = entry->frame;
    frame.age_ms = (now - entry->issue_time + kThresholdHopAge) / 1ms;
    EncodeFrame(frames, frame);
  }
  transmitter_.SetPiggybackFrames(std::move(frames));
}

std::optional<Bottleneck> ThresholdTable::FindBottleneck(const ThresholdScope& scope,
                                                         double rank) const {
  const auto found = entries_.find(scope);
  if (found == entries_.end() || found->second.GetThreshold(services_.now) >= rank)
    return std::nullopt;
  return found->second.frame.bottleneck;
}

}  // namespace coflow
