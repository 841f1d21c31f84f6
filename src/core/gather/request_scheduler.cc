#include "core/gather/request_scheduler.h"

namespace coflow {
namespace {

// A grant covers replies of up to this multiple of the mean size.
constexpr double kGrantFactor = 4;
constexpr uint32_t kMinGrantBytes = 256;
// Unannounced replies are estimated this many standard errors below the sample's mean.
constexpr double kSampleMargin = 0.5;

}  // namespace

RequestScheduler::RequestScheduler(Ports& ports, const GatherRequest& request, ShardTable& table,
                                   RequestWriter& writer, ServiceHistory& history)
    : services_(ports.GetServices()),
      ingress_(ports.GetIngress()),
      request_(request),
      table_(table),
      writer_(writer),
      history_(history) {
  // A random first host spreads the work of relays, and varies the sample.
  const std::span<Shard> shards = table.GetShards();
  const HostId first_host = shards[services_.random() % shards.size()].host;
  std::vector<uint32_t> sort_keys;
  sort_keys.reserve(shards.size());
  for (const Shard& shard : shards) {
    sort_keys.push_back(static_cast<uint32_t>(shard.host - first_host) << 16 | shard.index);
  }
  std::ranges::sort(sort_keys);
  order_.reserve(shards.size());
  for (const uint32_t sort_key : sort_keys) order_.push_back(&shards[sort_key & 0xFFFF]);
}

bool RequestScheduler::HasSample() const {
  return 2 * sample_.GetCount() >= std::min(services_.options.gather.sample_size, table_.GetSize());
}

uint32_t RequestScheduler::ComputeGrantSize(double mean_size) const {
  return std::min<uint64_t>(std::max<uint64_t>(kGrantFactor * mean_size, kMinGrantBytes),
                            ingress_.GetLimits().window_size / 2);
}

PortWork RequestScheduler::EstimateGrantWork(uint32_t granted_size) const {
  const double mean_size = GetMeanSize();
  return HasSample() && mean_size < granted_size
             ? sample_.EstimateWork(1)
             : ComputeReplyWork(services_, std::min<uint64_t>(mean_size, granted_size));
}

PortWork RequestScheduler::EstimateWork(uint32_t reply_count) const {
  return HasSample() ? sample_.EstimateWork(reply_count, kSampleMargin)
                     : ComputeReplyWork(services_, 0) * reply_count;
}

void RequestScheduler::SendFirstRequests() {
  const GatherTuning& tuning = services_.options.gather;
  const uint64_t window_size = ingress_.GetLimits().window_size;
  double budget = window_size - std::min(window_size, ingress_.GetChargedSize() +
                                                          ingress_.GetReservedWork().wire_bytes);
  // These bytes arrive out of turn, so they must take little time from other coflows.
  const Duration allowance = Scale(request_.timeout, tuning.sample_timeout_share);
  is_contended_ = ingress_.ComputePlannedTime() >
                  allowance + ingress_.GetPortTime(EstimateWork(table_.GetSize()));
  if (is_contended_) {
    const Duration window_time = ingress_.GetPortTime(ComputePayloadWork(services_, window_size));
    budget = std::min(budget, 1.0 * window_size * allowance / window_time);
    // While the sample is on its way, the other coflows make better use of the port.
    if (!history_.HasStableSize()) sample_due_time_ = services_.now + request_.timeout / 16;
  }

  const auto header_size = static_cast<double>(ComputeReplyWork(services_, 0).wire_bytes);
  const double typical_size = history_.GetTypicalSize();
  double count = budget / (typical_size + header_size);
  const bool is_predictable = history_.HasStableSize() && !is_contended_;
  if (!is_predictable) {
    // Unless all requests can leave now, a few large grants avoid a second grant for each reply.
    if (count < order_.size()) count = budget / (2 * history_.GetLargeSize() + header_size);
    count = std::max<double>(count, tuning.sample_size);
  }
  const auto request_count = static_cast<size_t>(std::min<double>(count, order_.size()));
  if (request_count == 0) return;
  const uint32_t granted_size = is_predictable
                                    ? ComputeGrantSize(typical_size)
                                    : std::max(budget / request_count - header_size, 0.0);
  const PortWork work = EstimateGrantWork(granted_size);
  GrantShards(request_count, {granted_size}, work, ingress_.Reserve(work * request_count));
}

Time RequestScheduler::ComputeReleaseTime() const {
  if (table_.GetCount(ShardState::kHeld) == 0) return kNever;
  const GatherTuning& tuning = services_.options.gather;
  const Duration timeout = request_.timeout;
  const Duration hold_time =
      history_.HasOutliers() ? Duration::zero()
                             : timeout - 2 * history_.GetTailHandlerTime().value_or(timeout / 3);
  return request_.deadline - timeout +
         std::min(std::max(hold_time, Scale(timeout, tuning.min_hold_share)),
                  Scale(timeout, tuning.max_hold_share));
}

void RequestScheduler::ReleaseHeldRequests() {
  const std::span<Shard* const> shards = std::span(order_).subspan(next_index_);
  // A reply that is announced costs the port a second header, which matters only for a small one.
  const auto min_announced_size =
      static_cast<uint32_t>(kGrantFactor * std::max<double>(GetMeanSize(), services_.options.mtu));
  writer_.SendRequests(shards, {.min_announced_size = min_announced_size});
  for (Shard* shard : shards) MarkSent(*shard, ShardState::kUngranted, {}, services_.now);
  // Grants to handlers that still run would all take effect together, when those handlers end.
  ungranted_ready_time_ = services_.now + history_.GetHandlerTime().GetBound(-2);
}

void RequestScheduler::QueueRetry(Shard& shard) {
  table_.ReleaseReservation(shard, /*has_arrived=*/false);
  if (shard.state == ShardState::kRetrying) return;
  if (table_.GetCount(ShardState::kRetrying) == 0) retries_.clear();
  table_.SetState(shard, ShardState::kRetrying);
  retries_.push_back(&shard);
}

Time RequestScheduler::GetNextGrantTime() const {
  if (table_.GetCount(ShardState::kRetrying) > 0) return services_.now;
  if (CountUngranted() == 0) return kNever;
  return HasSample() ? ungranted_ready_time_ : std::max(ungranted_ready_time_, sample_due_time_);
}

bool RequestScheduler::GrantNext(Lane lane) {
  if (table_.GetCount(ShardState::kRetrying) > 0) return GrantRetry(lane);
  const ReplyGrant grant{ComputeGrantSize(GetMeanSize()), lane};
  const PortWork work = EstimateGrantWork(grant.size);
  // The replies to one frame arrive together.
  const size_t count =
      std::clamp<size_t>(ingress_.GetLimits().queue_size * 3 / 4 / work.wire_bytes, 1,
                         std::min(writer_.GetRelayGroupSize(), CountUngranted()));
  const std::optional<Duration> port_delay = ingress_.TryReserve(work * count, lane);
  if (port_delay) GrantShards(count, grant, work, *port_delay);
  return port_delay.has_value();
}

bool RequestScheduler::GrantRetry(Lane lane) {
  while (retries_.back()->state != ShardState::kRetrying) retries_.pop_back();
  Shard& shard = *retries_.back();
  ReplyGrant grant{ComputeGrantSize(GetMeanSize()), lane};
  // If the reply is only late, a repeated grant duplicates no more than one datagram.
  if (!shard.needs_body) {
    grant.size =
        std::min<size_t>(grant.size, services_.GetMaxPlaintextSize() - kMaxReplyHeaderBytes);
  }
  const PortWork work = EstimateGrantWork(grant.size);
  const std::optional<Duration> port_delay = ingress_.TryReserve(work, lane);
  if (!port_delay) return false;
  writer_.SendRetry(shard, grant);
  MarkSent(shard, ShardState::kAwaited, work, services_.now + *port_delay);
  return true;
}

void RequestScheduler::GrantShards(size_t count, const ReplyGrant& grant, PortWork work,
                                   Duration port_delay) {
  // Shards that have responded without a grant are skipped. The used part of the order is free.
  for (size_t index = 0; index < count; ++next_index_) {
    if (order_[next_index_]->state <= ShardState::kUngranted) order_[index++] = order_[next_index_];
  }
  const std::span<Shard* const> shards = std::span(order_).first(count);
  writer_.SendRequests(shards, grant);
  const Time wait_time = services_.now + port_delay + ingress_.GetPortTime(work * count);
  for (Shard* shard : shards) MarkSent(*shard, ShardState::kAwaited, work, wait_time);
}

void RequestScheduler::MarkSent(Shard& shard, ShardState state, PortWork work, Time wait_time) {
  if (shard.state != ShardState::kUngranted && shard.request_count < UINT8_MAX) {
    ++shard.request_count;
  }
  if (std::exchange(shard.needs_body, false)) shard.start_time = services_.now;
  table_.SetState(shard, state);
  shard.reservation += work;
  shard.wait_time = wait_time;
}

// Only large replies announce themselves without a grant, so those would bias the sample.
void RequestScheduler::NoteAnnouncement(const Shard& shard, uint64_t size) {
  if (shard.state != ShardState::kUngranted) sample_.Add(size, ComputeReplyWork(services_, size));
}

}  // namespace coflow
