// Construction, validation and encoding of specs.
#pragma once

#include <array>
#include <span>

#include "base/codec.h"
#include "coflow/client.h"

namespace coflow {

// Names a coflow on the wire and on disk; see wire/key.h.
using CoflowKey = uint64_t;

std::array<uint64_t, 10> ListFields(const CoflowSpec& spec);
// Detects accidents only: a user can choose a spec with any checksum.
uint64_t ComputeSpecChecksum(const CoflowSpec& spec);

constexpr bool IsBulk(const CoflowSpec& spec) { return spec.timeout > kBulkTimeout; }

// Whether the coflow goes on after a restart of its lead.
constexpr bool CanResume(const CoflowSpec& spec) { return IsBulk(spec) && !spec.recomputable; }

// Whether the coflow can still run after a host has given up on its lead.
constexpr bool CanOutlastSilence(const CoflowSpec& spec) {
  return IsBulk(spec) || spec.finish_late;
}

// True for the last update that a watcher of `spec` receives.
constexpr bool IsFinalUpdate(const CoflowSpec& spec, const StatusUpdate& update) {
  const bool is_running_late = spec.finish_late && update.status == Status::kMissed &&
                               update.miss_reason <= MissReason::kDeadline && !update.finished_late;
  return IsTerminal(update.status) && !is_running_late;
}

// How long before the deadline a client raises at_risk, if its timers are punctual. The lead
// demotes a pending coflow earlier than that. See journal/promise-check-processes.md.
Duration GetMinRiskGuard(Duration timeout);

struct LeadIdentity {
  HostId host = kUnknownHost;
  BootId boot_id = 0;
  uint32_t owner_uid = 0;
  Duration clock_offset{};  // How far the lead's monotonic clock is ahead of this process's.
  bool supports_shard_ids = false;  // And versions. It is false for a daemon of 0.6.0.
};

Result<CoflowSpec> BuildSpec(const CoflowOptions& options, const LeadIdentity& lead, Time now);
Result<> ValidateSpec(const CoflowSpec& spec);

template <typename Codec>
void Serialize(Codec& codec, CoflowSpec& spec) {
  codec(spec.id, spec.lead, Fixed64{spec.lead_boot_id}, spec.owner_uid, spec.timeout, spec.rank,
        spec.weight, spec.flow_count, spec.max_fan_in);
  bool has_retention = spec.retention.count() != 0;
  SerializeFlags(codec, spec.finish_late, spec.lists_senders, has_retention, spec.recomputable,
                 spec.is_shed);
  auto retention_seconds = static_cast<uint32_t>(spec.retention.count());
  if (has_retention) codec(retention_seconds);
  if constexpr (Codec::kIsDecoder) spec.retention = std::chrono::seconds(retention_seconds);
}

template <typename Codec>
void Serialize(Codec& codec, ExpectedFlow& flow) {
  codec(flow.id, flow.receiver, flow.sender);
}

template <typename Codec>
void Serialize(Codec& codec, DemotionCause& cause) {
  codec(cause.host, cause.side, cause.competitors);
  codec.Require(cause.side <= PortSide::kIngress && cause.competitors.size() <= 3);
}

}  // namespace coflow
