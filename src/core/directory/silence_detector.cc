#include "core/directory/silence_detector.h"

namespace coflow {
namespace {

constexpr Duration kHeartbeatTimeout = kRingCount * kDigestInterval + kDigestInterval / 2;
// Pings are counted, not timed, so that a pause of this host accuses nobody.
constexpr int kUnansweredPingCount = 8;
constexpr Duration kSilencePingInterval = 250ms;

}  // namespace

// Another incarnation's datagrams do not keep a record alive.
bool SilenceDetector::IsOverdue(HostId host) {
  const StoredRecord* record = store_.Find(host);
  return record != nullptr && record->IsLive() &&
         (peers_.GetBootId(host) != record->version.boot_id ||
          peers_.GetLastDatagramTime(host) + kHeartbeatTimeout < services_.now);
}

void SilenceDetector::ProbePredecessors() {
  const auto old_probes = probes_;
  probes_.clear();
  bool has_overdue_host = false;
  for (const HostId host : rings_.ListPredecessors()) {
    if (!IsOverdue(host)) continue;
    has_overdue_host = true;
    const auto* found = std::ranges::find(old_probes, host, &Probe::host);
    const int ping_count = found == old_probes.end() ? 0 : found->ping_count;
    if (ping_count == kUnansweredPingCount) {
      on_silence_(host);
    } else {
      probes_.push_back({host, ping_count + 1});
      peers_.ProbePeer(host, Duration::zero());
    }
  }
  if (has_overdue_host) timer_.Set(services_.now + kSilencePingInterval);
}

}  // namespace coflow
