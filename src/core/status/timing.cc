#include "core/status/timing.h"

#include "core/port/port_planner.h"

namespace coflow {
namespace {

constexpr Duration kMaxSharingDelay = 100ms;
constexpr uint32_t kMinWideHostCount = 32;

// A lower bound.
uint32_t CountReceivers(const CoflowSpec& spec) {
  return spec.flow_count / std::max(spec.max_fan_in, 1U);
}

}  // namespace

Duration GetPollWindow(const CoflowSpec& spec) {
  constexpr Duration kWindowPerHost = 2ms;
  const uint32_t host_count = std::max(spec.max_fan_in, CountReceivers(spec));
  if (IsBulk(spec) || host_count < kMinWideHostCount) return 0s;
  return std::min(host_count * kWindowPerHost, kMaxBackgroundBackoff);
}

bool HasWideFanIn(const CoflowSpec& spec) { return spec.max_fan_in >= kMinWideHostCount; }

// After its deadline, a coflow with finish_late needs the senders' own retries.
bool SolicitsOffers(const CoflowSpec& spec) {
  return spec.lists_senders && !IsBulk(spec) && !spec.finish_late && HasWideFanIn(spec) &&
         HasSeveralReceivers(spec) && spec.flow_count <= 4 * kSliceSize;
}

Duration Timing::GetAnnouncementDelay(const CoflowSpec& spec) const {
  return spec.recomputable ? 0s : std::min(facts_.GetCommitLatency(), spec.timeout / 8);
}

// The lead's own manifest is committed together with its decision.
Duration Timing::GetCompletionDelay(const CoflowSpec& spec) const {
  if (spec.recomputable) return spec.lead == services_.options.host ? 0s : rtt_.GetBase() / 2;
  const Duration report_delay = spec.lead == services_.options.host
                                    ? log_.GetSyncLatency()
                                    : facts_.GetCommitLatency() + rtt_.GetBase() / 2;
  return std::min(report_delay + facts_.GetCommitLatency(), spec.timeout / 3);
}

Time Timing::GetDemotionDeadline(const CoflowSpec& spec, Time deadline) const {
  // Covers the timer and the client's wake-up.
  constexpr Duration kMinGuard = 1500us;
  constexpr Duration kBulkGuard = 100ms;
  constexpr Duration kDeliveryAllowance = 500us;
  const Duration lateness = 2 * services_.timer_lateness;
  const Duration guard = IsBulk(spec) ? kBulkGuard : kMinGuard + lateness + rtt_.GetBase();
  const Duration client_guard = GetMinRiskGuard(spec.timeout) + kDeliveryAllowance + lateness;
  return deadline - std::max(GetAnnouncementDelay(spec) + std::min(guard, spec.timeout / 4),
                             std::min(client_guard, spec.timeout / 4));
}

Time Timing::GetProposalDeadline(const CoflowSpec& spec, Time deadline) const {
  const Duration delay = kMinPlanExpiry + services_.GetWakeUpAllowance() + rtt_.GetBase();
  return GetDemotionDeadline(spec, deadline) - std::min(delay, spec.timeout / 4);
}

Duration Timing::GetSharingDelay(const CoflowSpec& spec, HostId host) const {
  constexpr uint64_t kControlDatagramBytes = 130;
  constexpr uint64_t kDelayPerPortTime = 48;
  // A shorter wait seldom saves a datagram, and costs a wake-up.
  constexpr Duration kMinSharingDelay = 2500us;
  const Duration delay = ComputeWireTime(
      spec.flow_count * kControlDatagramBytes * kDelayPerPortTime, services_.GetLinkMbps(host));
  return delay < kMinSharingDelay ? 0s : std::min(delay, kMaxSharingDelay);
}

Duration Timing::GetAcknowledgementDelay(const CoflowSpec& spec, HostId receiver) const {
  const Duration timeout = std::min<Duration>(spec.timeout, 400ms);
  // The receiver of a wide coflow notices a lost Offer among the others, and requests it.
  Duration delay = HasWideFanIn(spec) ? kMaxSharingDelay : GetSharingDelay(spec, receiver);
  // A commit takes about that long, and the Report of a fan-out then carries the acknowledgement.
  if (!IsBulk(spec) && CountReceivers(spec) >= kMinWideHostCount)
    delay = std::max(delay, 3 * GetRetransmissionTimeout());
  return std::clamp(delay, timeout / 8, timeout * 2 / 5);
}

bool Timing::HasRecentGathers() const {
  const uint64_t count = services_.metrics.calls_started + services_.metrics.requests_sent;
  if (std::exchange(request_count_, count) != count) request_time_ = services_.now;
  return services_.now < request_time_ + kBulkTimeout;
}

Duration Timing::GetSpreadDelay(const CoflowSpec& spec, size_t index) const {
  constexpr size_t kBatchSize = 16;
  constexpr Duration kBatchInterval = 4ms;
  const size_t batch_count = GetPollWindow(spec) / 8 / kBatchInterval;
  if (batch_count == 0 || !HasRecentGathers()) return 0s;
  return static_cast<int64_t>(index / kBatchSize % batch_count) * kBatchInterval;
}

}  // namespace coflow
