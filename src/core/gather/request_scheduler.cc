#include "core/gather/request_scheduler.h"

namespace coflow {
namespace {

// A grant covers replies of up to this multiple of the mean size.
constexpr double kGrantFactor = 4;
constexpr uint32_t kMinGrantBytes = 256;
// Unannounced replies are estimated this many standard errors below the sample's mean.
constexpr double kSampleMargin = 0.5;
// Most responses arrive within this many mean deviations of each other.
constexpr int kSpreadDeviationCount = 3;
// The port is contended if other coflows need it for this share of the gather's timeout, and busy
// if all coflows together need it for the second share.
constexpr double kContendedTimeoutShare = 0.005;
constexpr double kBusyTimeoutShare = 0.25;
// A separate grant costs its shard a second wake-up, which a shorter handler time does not justify.
constexpr Duration kMinSlowHandlerTime = 1ms;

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

bool RequestScheduler::HasSample() const { return 2 * sample_.GetCount() >= GetSampleSize(); }

uint32_t RequestScheduler::ComputeGrantSize() const {
  if (!IsSizeKnown()) return std::max(blind_grant_size_, kMinGrantBytes);
  return std::min<uint64_t>(std::max<uint64_t>(kGrantFactor * GetMeanSize(), kMinGrantBytes),
                            ingress_.GetLimits().window_size / 2);
}

PortWork RequestScheduler::EstimateGrantWork(uint32_t granted_size) const {
  const double mean_size = GetMeanSize();
  return HasSample() && mean_size < granted_size
             ? sample_.EstimateWork(1)
             : ComputeReplyWork(services_, std::min<uint64_t>(mean_size, granted_size));
}

PortWork RequestScheduler::EstimateWork(uint32_t reply_count) const {
  // The standard error of a small or heavy-tailed sample is itself uncertain.
  const bool is_uncertain = sample_.GetCount() < GetSampleSize() || history_.HasOutliers();
  return HasSample() ? sample_.EstimateWork(reply_count, (is_uncertain ? 2 : 1) * kSampleMargin)
                     : ComputeReplyWork(services_,
                                        history_.HasStableSize() ? history_.GetTypicalSize() : 0) *
                           reply_count;
}

bool RequestScheduler::IsSlowHandler(Duration handler_time) const {
  return handler_time > kMinSlowHandlerTime &&
         handler_time > ingress_.GetPortTime(
                            ComputePayloadWork(services_, services_.options.port_buffer_bytes / 4));
}

double RequestScheduler::ConvertToBytes(Duration port_time) const {
  constexpr uint64_t kReferenceSize = 1 << 20;
  return 1.0 * kReferenceSize * port_time /
         ingress_.GetPortTime(ComputePayloadWork(services_, kReferenceSize));
}

uint32_t RequestScheduler::DivideBudget(double wire_bytes, size_t reply_count) const {
  const auto header_size = static_cast<double>(ComputeReplyWork(services_, 0).wire_bytes);
  return static_cast<uint32_t>(
      std::clamp<double>(wire_bytes / reply_count - header_size, 0, kMaxReplyBytes));
}

void RequestScheduler::SendFirstRequests(Duration response_deviation) {
  const NodeOptions& options = services_.options;
  // Replies that are requested together arrive spread out, and the port drains meanwhile.
  const double max_burst_size =
      std::min<double>(options.transport.window_buffer_share * options.port_buffer_bytes +
                           ConvertToBytes(kSpreadDeviationCount * response_deviation),
                       2 * options.socket_buffer_bytes);
  const double burst_size =
      max_burst_size - (ingress_.GetChargedSize() + ingress_.GetReservedWork().wire_bytes);
  const Duration planned_time = ingress_.ComputePlannedTime();
  const Duration own_time = ingress_.GetPortTime(EstimateWork(table_.GetSize()));
  is_port_busy_ = planned_time > Scale(request_.timeout, kBusyTimeoutShare);
  blind_grant_size_ = DivideBudget(burst_size, order_.size());
  if (history_.IsSynchronized()) return GrantOutOfTurn(order_.size(), blind_grant_size_);
  if (planned_time - own_time > Scale(request_.timeout, kContendedTimeoutShare)) {
    return RequestSampleOnContendedPort(burst_size);
  }
  const double size_factor = history_.HasStableSize() ? 1 : kGrantFactor;
  if (blind_grant_size_ >= size_factor * history_.GetTypicalSize()) {
    return GrantOutOfTurn(order_.size(), std::max(blind_grant_size_, ComputeGrantSize()));
  }
  // The port paces the requests after the sample. Their grants are large enough to make a second
  // one rare.
  const double sample_budget = std::max<double>(burst_size, ingress_.GetLimits().queue_size);
  blind_grant_size_ = static_cast<uint32_t>(
      std::min<double>(2 * history_.GetLargeSize(), DivideBudget(sample_budget, GetSampleSize())));
  if (!IsSizeKnown()) GrantOutOfTurn(GetSampleSize(), blind_grant_size_);
}

void RequestScheduler::RequestSampleOnContendedPort(double burst_size) {
  const NodeOptions& options = services_.options;
  // A header costs a CPU almost as much as a full datagram, so a sample is no cheaper than a turn.
  const PortWork typical_work = ComputeReplyWork(services_, history_.GetTypicalSize());
  if (ingress_.GetCapacity().GetBottleneck(typical_work) == Bottleneck::kCpu) {
    blind_grant_size_ = DivideBudget(ingress_.GetLimits().window_size, GetSampleSize());
    if (!IsSizeKnown()) GrantOutOfTurn(GetSampleSize(), options.mtu - kDatagramOverheadBytes);
    return;
  }
  // These bytes arrive out of turn, so they must take little time from the other coflows, which
  // also make better use of the port until the sample has arrived.
  const double size = ConvertToBytes(Scale(request_.timeout, options.gather.sample_timeout_share));
  if (!IsSizeKnown()) sample_due_time_ = services_.now + request_.timeout / 8;
  blind_grant_size_ = DivideBudget(std::min(size, burst_size), GetSampleSize());
  GrantOutOfTurn(GetSampleSize(), blind_grant_size_);
}

void RequestScheduler::GrantOutOfTurn(size_t count, uint32_t granted_size) {
  const PortWork work = EstimateGrantWork(granted_size);
  GrantShards(count, {granted_size}, work, ingress_.Reserve(work * count));
}

Time RequestScheduler::ComputeReleaseTime() const {
  if (table_.GetCount(ShardState::kHeld) == 0) return kNever;
  const GatherTuning& tuning = services_.options.gather;
  const Duration timeout = request_.timeout;
  // A grant in a request takes effect only when the handler ends, which a busy port cannot afford.
  const bool needs_early_release =
      history_.HasOutliers() ||
      (is_port_busy_ && IsSlowHandler(history_.GetHandlerTime().GetMean()));
  const Duration hold_time =
      needs_early_release ? Duration::zero()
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

bool RequestScheduler::GrantNext(ServiceClass service_class) {
  if (table_.GetCount(ShardState::kRetrying) > 0) return GrantRetry(service_class);
  const ReplyGrant grant{ComputeGrantSize(), service_class};
  // Until the size is known, every reply may use its whole grant.
  const PortWork work =
      IsSizeKnown() ? EstimateGrantWork(grant.size) : ComputeReplyWork(services_, grant.size);
  // The replies to one frame arrive together.
  const size_t count = std::clamp<size_t>(ingress_.GetLimits().queue_size / 2 / work.wire_bytes, 1,
                                          std::min(writer_.GetRelayGroupSize(), CountUngranted()));
  const double headroom = ComputeHeadroom(work) * count;
  const PortWork spare_work{static_cast<uint64_t>(work.wire_bytes * headroom), 0};
  const std::optional<Duration> port_delay =
      ingress_.TryReserve(work * count + spare_work, service_class);
  if (!port_delay) return false;
  ingress_.ReleaseReservation(spare_work, /*has_arrived=*/false);
  if (headroom > 0 && is_port_busy_) ingress_.NoteBufferLimit();
  GrantShards(count, grant, work, *port_delay);
  return true;
}

double RequestScheduler::ComputeHeadroom(PortWork work) const {
  const uint64_t buffer_size = ingress_.EstimateBufferSize();
  if (!IsSizeKnown() || table_.GetCount(ShardState::kHeld) == 0 ||
      ingress_.GetReservedWork().wire_bytes < buffer_size * 3 / 4) {
    return 0;
  }
  // Handlers end at random times. By the M/G/1 queue's tail, about one reply in a thousand then
  // finds the buffer full.
  return 6.0 * work.wire_bytes / buffer_size;
}

bool RequestScheduler::GrantRetry(ServiceClass service_class) {
  while (retries_.back()->state != ShardState::kRetrying) retries_.pop_back();
  Shard& shard = *retries_.back();
  ReplyGrant grant{ComputeGrantSize(), service_class};
  // If the reply is only late, a repeated grant duplicates no more than one datagram.
  // If it is announced, its transfer does the granting.
  if (!shard.needs_body) {
    grant.size = std::min<size_t>(
        grant.size, shard.receiver ? 0 : services_.GetMaxPlaintextSize() - kMaxReplyHeaderBytes);
  }
  const PortWork work = EstimateGrantWork(grant.size);
  const std::optional<Duration> port_delay = ingress_.TryReserve(work, service_class);
  if (!port_delay) return false;
  ingress_.NoteGrant(work.wire_bytes, /*is_resend=*/!shard.needs_body);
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
  ingress_.NoteGrant(work.wire_bytes * count, /*is_resend=*/false);
  writer_.SendRequests(shards, grant);
  const Time wait_time = services_.now + port_delay + ingress_.GetPortTime(work * count) / 2;
  for (Shard* shard : shards) MarkSent(*shard, ShardState::kAwaited, work, wait_time);
}

void RequestScheduler::MarkSent(Shard& shard, ShardState state, PortWork work, Time wait_time) {
  if (shard.state != ShardState::kUngranted && shard.request_count < UINT8_MAX) {
    ++shard.request_count;
  }
  if (std::exchange(shard.needs_body, false)) shard.start_time = services_.now;
  first_request_time_ = std::min(first_request_time_, services_.now);
  table_.SetState(shard, state);
  shard.reservation += work;
  shard.wait_time = wait_time;
}

void RequestScheduler::NoteAnnouncement(const Shard& shard, uint64_t size, Duration handler_time) {
  max_reply_size_ = std::max(max_reply_size_, size);
  max_handler_time_ = std::max(max_handler_time_, handler_time);
  first_answer_time_ = std::min(first_answer_time_, shard.start_time + handler_time);
  last_answer_time_ = std::max(last_answer_time_, shard.start_time + handler_time);
  // Only large replies announce themselves without a grant, so those would bias the sample.
  if (shard.state == ShardState::kUngranted) return;
  const bool had_sample = HasSample();
  sample_.Add(size, ComputeReplyWork(services_, size));
  if (!had_sample && HasSample()) {
    is_port_busy_ = ingress_.ComputePlannedTime() > Scale(request_.timeout, kBusyTimeoutShare);
  }
}

void RequestScheduler::UpdateHistory() {
  if (sample_.GetCount() == 0) return;
  Time last_request_time;
  for (const Shard& shard : table_.GetShards()) {
    if (shard.request_count == 1) last_request_time = std::max(last_request_time, shard.start_time);
    if (!shard.HasResult() && !shard.receiver && shard.last_progress == CallProgress::kRunning) {
      max_handler_time_ = std::max(max_handler_time_, services_.now - shard.start_time);
    }
  }
  const double mean_size = sample_.GetMeanSize();
  const double outlier_size =
      std::max<double>(mean_size * std::max(kOutlierFactor, table_.GetSize() / 8.0),
                       kOutlierFactor * services_.options.mtu);
  const bool can_fill_buffer =
      2 * sample_.GetCount() > table_.GetSize() &&
      sample_.GetCount() * std::min<double>(mean_size, ComputeGrantSize()) >
          services_.options.port_buffer_bytes;
  const Duration request_span = last_request_time - first_request_time_;
  history_.AddGather({.mean_reply_size = mean_size,
                      .has_outlier = max_reply_size_ > outlier_size,
                      .is_synchronized = can_fill_buffer &&
                                         last_answer_time_ - first_answer_time_ < request_span / 4,
                      .max_handler_time = max_handler_time_});
}

}  // namespace coflow
