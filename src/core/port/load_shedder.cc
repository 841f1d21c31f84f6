#include "core/port/load_shedder.h"

#include <fmt/format.h>

#include <cmath>

namespace coflow {
namespace {

constexpr Duration kThresholdInterval = 5ms;
// The tolerable queueing delay, as a share of the mean timeout of the host's queries.
constexpr double kTolerableTimeoutShare = 0.125;
constexpr double kFullUtilizationPressure = 0.9;
// Shedding may not shorten a delay on the path, so a longer one is tolerated there.
constexpr int kPathDelayMultiple = 2;

// A steady queue that costs no deadline is no overload, so shedding begins only at this multiple of
// the tolerable delay.
constexpr double kMinDelayPressure = 2.5;
// Queries that take less than this share of a CPU or of a disk's backlog are not shed for it.
constexpr double kMinQueryShare = 0.3;
constexpr std::chrono::duration<double> kRecentWorkWindow = 200ms;
// This many bytes cost about as much as one more flow.
constexpr double kBytesPerFlowCost = 8192;

bool IsHandlerResource(uint32_t resource) { return resource % 2 == 1; }

bool IsIngressResource(uint32_t resource) {
  return resource == kIngressResource || resource == kDiskResource;
}

absl::InlinedVector<uint32_t, 4> ListResources(uint32_t resource) {
  if (IsHandlerResource(resource)) return {kCpuResource, kPathResource, kEgressResource, resource};
  if (resource == kDiskResource) return {kCpuResource, kPathResource, kIngressResource, resource};
  return {kCpuResource, kPathResource, resource};
}

}  // namespace

double ComputeSheddingRank(CoflowKey key, uint32_t weight) {
  const uint64_t hash = ComputeChecksum(std::as_bytes(std::span(&key, 1))) | 1;
  return std::log(static_cast<double>(hash) * 0x1p-64 / weight);
}

uint32_t HashServiceName(uint32_t owner_uid, std::string_view name) {
  return (ComputeChecksum(std::as_bytes(std::span(name))) + 2 * owner_uid) | 1;
}

Error MakeOverloadError(const DemotionCause& cause) {
  return {ErrorCode::kResourceExhausted,
          fmt::format("host {} sheds this coflow, because its {} is overloaded", cause.host,
                      GetName(cause.bottleneck))};
}

void LoadShedder::NoteQuery(const CoflowSpec& spec, uint32_t resource, bool is_shed) {
  mean_timeout_ += (spec.timeout - mean_timeout_) / 64;
  const uint32_t flow_count = IsIngressResource(resource) ? spec.max_fan_in : 1;
  if (!is_shed) {
    recent_flow_count_ += flow_count;
    // Bytes do not count here, because an overloaded host moves fewer than usual.
    usual_rates_.NoteFlows(spec.owner_uid, flow_count);
  }
  CountFlows(spec, ListResources(resource), flow_count, is_shed);
}

void LoadShedder::CountFlows(const CoflowSpec& spec, std::span<const uint32_t> ids,
                             double flow_count, bool is_shed) {
  if (resources_.empty()) return;
  for (const uint32_t id : ids) {
    const auto found = resources_.find(id);
    if (found != resources_.end())
      found->second.controller.NoteQuery(spec, flow_count, *services_.options.membership, is_shed);
  }
}

void LoadShedder::NoteTransfer(const CoflowSpec& spec, uint32_t flow_count, uint64_t size) {
  if (CanShed(spec)) {
    static constexpr std::array kIds{kCpuResource, kPathResource, kIngressResource, kEgressResource,
                                     kDiskResource};
    recent_bytes_ += size;
    if (size > 0) CountFlows(spec, kIds, size / kBytesPerFlowCost, /*is_shed=*/false);
    return;
  }
  if (resources_.empty()) return;
  for (const uint32_t id : {kCpuResource, kPathResource, kDiskResource}) {
    const auto found = resources_.find(id);
    if (found != resources_.end())
      found->second.controller.NoteOtherWork(flow_count + size / kBytesPerFlowCost);
  }
}

void LoadShedder::NoteDelay(uint32_t resource, Duration delay) {
  const double pressure =
      delay / (mean_timeout_ * kTolerableTimeoutShare + services_.options.initial_rtt);
  if (resource == kPathResource)
    return NotePressure(resource, pressure / kPathDelayMultiple, Bottleneck::kPath);
  NotePressure(resource, pressure,
               resource == kCpuResource    ? Bottleneck::kCpu
               : resource == kDiskResource ? Bottleneck::kDisk
                                           : Bottleneck::kHandler);
}

void LoadShedder::NotePressure(uint32_t resource, double pressure, Bottleneck bottleneck) {
  if (!services_.options.is_shedding_enabled) return;
  if (pressure <= 1 && !resources_.contains(resource)) return;
  Resource& entry = resources_[resource];
  entry.bottleneck = bottleneck;
  entry.detector.AddSample(services_.now, pressure);
}

void LoadShedder::NoteDiskBacklog(Duration delay, uint64_t size) {
  disk_backlog_bytes_ = size;
  NoteDelay(kDiskResource, delay);
}

bool LoadShedder::IsOverloadedByQueries(uint32_t id, const Resource& resource) const {
  const bool is_port = id == kIngressResource || id == kEgressResource;
  if (!resource.detector.IsOverloaded(services_.now, is_port ? 1 : kMinDelayPressure)) return false;
  if (id == kDiskResource) return recent_bytes_ > kMinQueryShare * disk_backlog_bytes_;
  return resource.bottleneck != Bottleneck::kCpu || query_cpu_share_ > kMinQueryShare;
}

void LoadShedder::AgeRecentWork(Duration elapsed) {
  // Besides its bytes, a flow takes its announcement and a request or a receipt.
  const PortWork work =
      ComputePayloadWork(services_, recent_bytes_) +
      PortWork{kDatagramOverheadBytes, 1} * static_cast<uint64_t>(2 * recent_flow_count_);
  // The peak is kept, because requests that expire in a long queue are not counted.
  query_cpu_share_ = std::max(cpu_.GetMinTime(work) / (kRecentWorkWindow + elapsed / 2),
                              query_cpu_share_ * std::exp(-(elapsed / (10 * kRecentWorkWindow))));
  const double decay = std::exp(-(elapsed / kRecentWorkWindow));
  recent_flow_count_ *= decay;
  recent_bytes_ *= decay;
}

void LoadShedder::Poll() {
  const Time now = services_.now;
  if (now < update_time_ + kThresholdInterval) return;
  const Duration elapsed = now - std::exchange(update_time_, now);
  AgeRecentWork(elapsed);
  usual_rates_.Update(elapsed, /*is_calm=*/resources_.empty());
  if (resources_.empty() && table_.IsEmpty()) return;
  const HostId self = services_.options.host;
  for (auto& entry : resources_) {
    Resource& resource = entry.second;
    double pressure = resource.detector.GetPressure(now);
    // A delay appears only at saturation, so the utilization slows a threshold that rises towards
    // it.
    if (entry.first == kCpuResource) {
      pressure = std::max(pressure, kFullUtilizationPressure * std::pow(cpu_.GetUtilization(), 2));
    }
    resource.controller.Update(elapsed, pressure, IsOverloadedByQueries(entry.first, resource),
                               IsHandlerResource(entry.first) ? nullptr : &usual_rates_);
    resource.controller.VisitThresholds([&](uint32_t uid, double threshold) {
      table_.Add(self, {.scope = {self, uid, entry.first},
                        .bottleneck = resource.bottleneck,
                        .threshold = static_cast<int32_t>(threshold * kThresholdScale),
                        .issue_time = now});
    });
  }
  absl::erase_if(resources_, [&](const auto& entry) {
    return !entry.second.controller.HasThresholds() && entry.second.detector.IsCalm(now);
  });
  table_.Update();
}

std::optional<DemotionCause> LoadShedder::FindCause(HostId host, uint32_t uid, double rank,
                                                    uint32_t resource) const {
  for (const uint32_t id : ListResources(resource)) {
    if (const auto bottleneck = table_.FindBottleneck({host, uid, id}, rank)) {
      return DemotionCause{
          .host = host,
          .side = IsIngressResource(resource) ? PortSide::kIngress : PortSide::kEgress,
          .bottleneck = *bottleneck};
    }
  }
  return std::nullopt;
}

}  // namespace coflow
