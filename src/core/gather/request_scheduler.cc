#include "core/gather/request_scheduler.h"

#include "base/prefetch.h"
#include "core/gather/gather_tuning.h"

namespace coflow {

RequestScheduler::RequestScheduler(Ports& ports, const GatherRequest& request, ShardTable& table,
                                   RequestWriter& writer, ServiceHistory& history,
                                   HostId first_host)
    : services_(ports.GetServices()),
      ingress_(ports.GetIngress()),
      request_(request),
      table_(table),
      writer_(writer),
      history_(history) {
  // Adjacent host ids often share a rack. In the order of the ids, a gather would draw its whole
  // rate through one uplink at a time, and gathers would accumulate at the slowest one. So blocks
  // of ids are shuffled; within a block, a relay's requests stay in its rack. The random first host
  // spreads the work of relays, and varies the sample. See journal/shared-uplinks.md.
  constexpr uint32_t kHostsPerBlock = 8;
  constexpr uint32_t kGoldenRatio = 0x9E3779B9;
  const std::span<Shard> shards = table.GetShards();
  std::vector<uint64_t> sort_keys;
  sort_keys.reserve(shards.size());
  for (const Shard& shard : shards) {
    const uint32_t offset = static_cast<uint16_t>(shard.host - first_host);
    const uint32_t block_order = offset / kHostsPerBlock * kGoldenRatio;
    sort_keys.push_back(uint64_t{block_order} << 32 | offset << 16 | shard.index);
  }
  std::ranges::sort(sort_keys);
  order_.reserve(shards.size());
  for (const uint64_t sort_key : sort_keys) order_.push_back(&shards[sort_key & 0xFFFF]);
}

// Large grants in requests can collide, so they need spare port time, and streams need none. But
// requests with small grants all leave at once, so any one host must have room for their replies.
bool RequestScheduler::ShouldStreamReplies() const {
  const IngressPort::Limits& limits = ingress_.GetLimits();
  if (limits.stream_size == 0) return false;
  const double mean_size = GetMeanSize();
  return mean_size > limits.queue_size &&
         mean_size * CountUngranted() <=
             kGatherTuning.requests.max_streamed_quota_share * services_.options.memory_quota_bytes;
}

uint32_t RequestScheduler::ComputeGrantSize() const {
  if (!IsSizeKnown()) return std::max(initial_grant_size_, kGatherTuning.requests.min_grant_bytes);
  if (ShouldStreamReplies()) return GetDatagramCapacity();
  return std::min<uint64_t>(std::max<uint64_t>(kGatherTuning.requests.grant_factor * GetMeanSize(),
                                               kGatherTuning.requests.min_grant_bytes),
                            ingress_.GetLimits().window_size / 2);
}

PortWork RequestScheduler::EstimateGrantWork(uint32_t granted_size) const {
  const double mean_size = GetMeanSize();
  return HasSample() && mean_size < granted_size
             ? sample_.EstimateWork(1)
             : ComputeReplyWork(services_, std::min<uint64_t>(mean_size, granted_size));
}

PortWork RequestScheduler::ComputeReservation(uint32_t granted_size) const {
  return IsSizeKnown() ? EstimateGrantWork(granted_size)
                       : ComputeReplyWork(services_, granted_size);
}

PortWork RequestScheduler::EstimateWork(uint32_t reply_count) const {
  if (!HasSample()) return ComputeReplyWork(services_, 0) * reply_count;
  // The standard error of a small or heavy-tailed sample is itself uncertain.
  const bool is_uncertain = sample_.GetCount() < GetSampleSize() || history_.HasOutliers();
  return sample_.EstimateWork(reply_count,
                              (is_uncertain ? 2 : 1) * kGatherTuning.requests.sample_margin);
}

bool RequestScheduler::IsSlowHandler(Duration handler_time) const {
  return handler_time > kGatherTuning.requests.min_slow_handler_time &&
         handler_time > 2 * ComputeSpread() &&
         ConvertToBytes(4 * handler_time) > services_.options.port_buffer_bytes;
}

double RequestScheduler::ComputePortLoad() const {
  return ingress_.GetPlannedTime() / (request_.timeout * kGatherTuning.requests.busy_timeout_share);
}

Duration RequestScheduler::ComputeOtherPlannedTime() const {
  return ingress_.GetPlannedTime() -
         ingress_.GetPortTime(
             EstimateWork(table_.GetSize() - table_.GetCount(ShardState::kDelivered)));
}

bool RequestScheduler::IsCpuLimited() const {
  return ingress_.GetCapacity().GetBottleneck(ComputeReplyWork(services_, GetMeanSize())) ==
         Bottleneck::kCpu;
}

Duration RequestScheduler::GetBufferTime() const {
  return ingress_.GetPortTime(ComputePayloadWork(services_, services_.options.port_buffer_bytes));
}

Duration RequestScheduler::ComputeNetworkSpread() const {
  return std::max(
      Scale(network_deviation_, kGatherTuning.requests.network_spread_factor) - GetBufferTime(),
      Duration::zero());
}

Duration RequestScheduler::ComputeSpread() const {
  return std::max(history_.GetLowSpread(), sample_.GetSpread()) + ComputeNetworkSpread() +
         writer_.GetUploadTime() / 2;
}

double RequestScheduler::ComputeWindowSize() const {
  const NodeOptions& options = services_.options;
  return std::min<double>(options.transport.window_buffer_share * options.port_buffer_bytes +
                              ConvertToBytes(ComputeSpread()),
                          2 * options.socket_buffer_bytes);
}

// Paced grants are outstanding for the network's delay even if no handler takes any time. The other
// shards need room for their announcements.
double RequestScheduler::ComputeWindowRoom() const {
  const Duration delay =
      std::max(ingress_.GetRtt().GetBase(), history_.GetArrivalDelay().GetMean() - GetBufferTime());
  return ComputeWindowSize() + ConvertToBytes(delay) -
         (ingress_.GetReservedWork() + ComputeReplyWork(services_, 0) * CountUngranted())
             .wire_bytes;
}

// The remaining shards share a third of a window more. A tiny reply is always granted, because its
// announcement would be almost as large.
uint32_t RequestScheduler::ComputeSmallGrantSize() const {
  const double window_size = ComputeWindowSize();
  const double share = (ComputeWindowRoom() + window_size / 3) / CountUngranted();
  const uint32_t tiny_size = std::min(kGatherTuning.requests.min_grant_bytes,
                                      DivideBudget(window_size / 2, table_.GetSize()));
  return static_cast<uint32_t>(std::clamp<double>(share, tiny_size, GetDatagramCapacity()));
}

// Handlers end at random times. By the tail of the M/G/1 queue, about one reply in a thousand then
// finds the buffer full at the full headroom. A busy port accepts more losses instead of idling.
double RequestScheduler::ComputeHeadroom(PortWork work) const {
  const uint64_t buffer_size = services_.options.port_buffer_bytes;
  if (table_.GetCount(ShardState::kHeld) == 0 ||
      ingress_.GetReservedWork().wire_bytes < buffer_size * 3 / 4) {
    return 0;
  }
  return std::max(kGatherTuning.requests.min_headroom_factor,
                  kGatherTuning.requests.headroom_factor *
                      (1 - std::max(ComputePortLoad(),
                                    ComputeOtherPlannedTime() /
                                        kGatherTuning.requests.max_headroom_backlog))) *
         work.wire_bytes / buffer_size;
}

Time RequestScheduler::ComputeWaitEnd() const {
  return services_.now + std::min(Scale(request_.timeout, kGatherTuning.requests.max_wait_share),
                                  ingress_.GetRtt().GetRetransmissionTimeout());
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

void RequestScheduler::Start(Duration network_deviation, Duration batch_time) {
  min_release_time_ = services_.now + 2 * batch_time +
                      Scale(request_.timeout, kGatherTuning.requests.max_wait_share);
  network_deviation_ = network_deviation;
  // These grants are large enough to make a second one rare.
  initial_grant_size_ = static_cast<uint32_t>(std::min<double>(
      2 * history_.GetReplySize().Get(2), DivideBudget(ComputeWindowSize() / 2, GetSampleSize())));
}

// A grant limits each reply, but only their sum must fit in the window. On a long path, a second
// grant for the largest few costs almost as much time as the loss in the rare gather whose replies
// all use theirs. On a busy port, that gather would also displace others.
double RequestScheduler::ComputeOvercommitment() const {
  const GatherTuning::Requests& tuning = kGatherTuning.requests;
  if (ingress_.GetRtt().GetBase() < tuning.min_overcommit_rtt || ingress_.HasRecentForeground())
    return 0;
  return tuning.overcommit_factor *
         std::min(ConvertToBytes(ComputeNetworkSpread()),
                  tuning.overcommit_factor * services_.options.port_buffer_bytes);
}

void RequestScheduler::SendFirstRequests() {
  const double socket_room = ingress_.GetSocketPacer().ComputeRoom();
  const double port_room =
      ComputeWindowSize() - (ingress_.GetReservedWork().wire_bytes + ingress_.GetChargedSize());
  const double room = std::min(port_room, socket_room);
  const LogAverage& size = history_.GetReplySize();
  // Small grants to the sample would each need a second one, from a loop that is already behind.
  if (socket_room < EstimateGrantWork(ComputeGrantSize()).wire_bytes * GetSampleSize() &&
      IsSizeKnown())
    return;
  if (ComputeOtherPlannedTime() >
      Scale(request_.timeout, kGatherTuning.requests.contended_timeout_share))
    return RequestSampleOnContendedPort(room);
  const uint32_t share = DivideBudget(room, order_.size());
  const uint32_t max_share =
      DivideBudget(std::min(port_room + ComputeOvercommitment(), socket_room), order_.size());
  if (size.IsStable() ? share >= size.Get()
                      : share >= kGatherTuning.requests.min_unknown_size_margin * size.Get() &&
                            max_share >= kGatherTuning.requests.grant_factor * size.Get()) {
    if (TryRequestLargeSample(room, share)) return;
    initial_grant_size_ = max_share;
    const uint32_t granted_size = std::max(initial_grant_size_, ComputeGrantSize());
    if (IsSizeKnown() || socket_room >= port_room)
      return GrantImmediately(order_.size(), granted_size);
    // Replies that are larger than expected also arrive faster than the loop reads them.
    const PortWork work = ComputeReplyWork(services_, std::min<double>(share, size.Get(2)));
    return GrantShards(order_.size(), {granted_size}, work, ingress_.Reserve(work * order_.size()));
  }
  // A reply that exceeds the port's window needs further grants anyway. Those would precede the
  // next request, and the port would then idle while its handler runs.
  if (IsSizeKnown() && size.Get() <= ingress_.GetLimits().window_size) return;
  const uint32_t granted_size = std::min(
      initial_grant_size_,
      DivideBudget(std::max<double>(room, ingress_.GetLimits().queue_size), GetSampleSize()));
  const PortWork work = ComputeReplyWork(services_, granted_size);
  GrantShards(GetSampleSize(), {granted_size}, work, ingress_.Reserve(work * GetSampleSize()));
}

// If a gather is much larger than the usual one, equal shares of the window leave most replies to a
// second grant each, which costs the lead more than all requests did. So the window goes to fewer
// requests, whose replies tell the size while the network still spreads the others. A long path
// overcommits the window instead. See journal/large-samples.md.
bool RequestScheduler::TryRequestLargeSample(double window_room, uint32_t share) {
  const LogAverage& size = history_.GetReplySize();
  const Duration rtt =
      std::max(ingress_.GetRtt().GetBase(), history_.GetArrivalDelay().GetBound(-2));
  if (size.IsStable() || share >= 2 * size.GetUpperBound() ||
      rtt >= kGatherTuning.requests.min_overcommit_rtt) {
    return false;
  }
  const Duration sample_time =
      rtt + history_.GetHandlerTime().GetMean() + 2 * services_.timer_lateness;
  if (sample_time > ComputeNetworkSpread() || ConvertToBytes(sample_time) > window_room)
    return false;
  const auto granted_size = static_cast<uint32_t>(
      std::min<double>(2 * size.GetUpperBound(), DivideBudget(window_room / 2, GetSampleSize())));
  const auto fitting_count =
      static_cast<size_t>(window_room / ComputeReplyWork(services_, granted_size).wire_bytes);
  const size_t group_size = writer_.GetRelayGroupSize();
  const size_t count = std::max<size_t>(fitting_count / group_size * group_size, GetSampleSize());
  if (count >= order_.size()) return false;
  GrantImmediately(count, granted_size);
  sample_wait_end_ = ComputeWaitEnd();
  initial_grant_size_ = share;  // In case the sample is late.
  return true;
}

void RequestScheduler::RequestSampleOnContendedPort(double window_room) {
  // A header costs a CPU almost as much as a full datagram, so a small grant would save nothing.
  if (IsCpuLimited()) {
    if (!IsSizeKnown()) GrantImmediately(GetSampleSize(), GetDatagramCapacity());
    return;
  }
  // Until the sample arrives, each request takes the port time of its whole grant from the others.
  const Duration sample_time =
      history_.GetArrivalDelay().GetBound(1) +
      std::min(history_.GetHandlerTime().GetBound(1), ingress_.GetRtt().GetRetransmissionTimeout());
  sample_wait_end_ = std::max(
      ComputeWaitEnd(),
      services_.now + std::min(sample_time, Scale(request_.timeout,
                                                  kGatherTuning.requests.max_sample_wait_share)));
  // These bytes precede those of more urgent coflows, so they must take little time.
  const double budget =
      ConvertToBytes(Scale(request_.timeout, kGatherTuning.requests.sample_timeout_share));
  GrantImmediately(GetSampleSize(), DivideBudget(std::min(budget, window_room), GetSampleSize()));
}

void RequestScheduler::GrantImmediately(size_t count, uint32_t granted_size) {
  const PortWork work = EstimateGrantWork(granted_size);
  GrantShards(count, {granted_size}, work, ingress_.Reserve(work * count));
}

Time RequestScheduler::ComputeReleaseTime() const {
  if (table_.GetCount(ShardState::kHeld) == 0) return kNever;
  const Duration timeout = request_.timeout;
  const bool has_slow_handlers = IsSlowHandler(history_.GetHandlerTime().GetMean());
  // The separate grants would take more of the lead's time than the early requests save.
  if (IsCpuLimited() && !has_slow_handlers) return kNever;
  // A grant in a request takes effect only when the handler ends, which a busy port cannot afford.
  const bool needs_early_release = history_.HasOutliers() || (IsPortBusy() && has_slow_handlers);
  const Duration hold_time =
      needs_early_release ? Duration::zero()
                          : timeout - 2 * history_.GetTailHandlerTime().value_or(timeout / 3);
  return std::max(request_.deadline - timeout + hold_time, min_release_time_);
}

void RequestScheduler::ReleaseHeldRequests() {
  const std::span<Shard* const> shards = std::span(order_).subspan(next_index_);
  // A reply that is announced costs the port a second header, which matters only for a small one.
  const auto min_announced_size = static_cast<uint32_t>(
      kGatherTuning.requests.grant_factor * std::max<double>(GetMeanSize(), services_.options.mtu));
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
  Time time =
      IsSizeKnown() ? ungranted_ready_time_ : std::max(ungranted_ready_time_, sample_wait_end_);
  if (window_wait_end_ > services_.now && IsWindowFull()) time = std::max(time, *window_wait_end_);
  return time;
}

bool RequestScheduler::GrantNext(ServiceClass service_class,
                                 std::span<RequestScheduler* const> followers) {
  if (table_.GetCount(ShardState::kRetrying) > 0) return GrantRetry(service_class);
  ReplyGrant grant{ComputeGrantSize(), service_class};
  // On a slow CPU the awaited replies wait in the socket, not at the port, and a small grant would
  // only cost a second one.
  if (IsWindowFull() && !IsCpuLimited()) {
    if (!window_wait_end_) {
      window_wait_end_ = ComputeWaitEnd();
      return true;
    }
    grant.size = std::min(grant.size, ComputeSmallGrantSize());
    followers = {};
  }
  const PortWork own_work = ComputeReservation(grant.size);
  PortWork work = own_work;
  for (const RequestScheduler* follower : followers)
    work += follower->ComputeReservation(follower->ComputeGrantSize());
  // The handlers smooth a burst of requests, so one Poll can keep the port busy until the next.
  const Duration lookahead = std::min(ComputeSpread(), services_.GetWakeUpAllowance());
  const size_t count = CountFrameShards(work, lookahead);
  const PortWork spare_work{static_cast<uint64_t>(ComputeHeadroom(work) * work.wire_bytes * count),
                            0};
  const std::optional<Duration> port_delay =
      ingress_.TryReserve(work * count + spare_work, service_class, lookahead);
  if (!port_delay) return false;
  ingress_.ReleaseReservation(spare_work, /*has_arrived=*/false);
  grant.is_direct =
      !followers.empty() &&
      table_.GetSize() <= (followers.size() + 1) * kGatherTuning.batches.max_direct_sends;
  GrantShards(count, grant, own_work, *port_delay);
  for (RequestScheduler* follower : followers) {
    const uint32_t size = follower->ComputeGrantSize();
    follower->GrantShards(
        count, {.size = size, .service_class = service_class, .is_direct = grant.is_direct},
        follower->ComputeReservation(size), *port_delay);
  }
  return true;
}

// Each frame costs the lead a datagram and its relay a wake-up, so it takes as many shards as the
// port can queue replies, or drain them over `spread`.
size_t RequestScheduler::CountFrameShards(PortWork work, Duration spread) const {
  const size_t max_count = std::min(writer_.GetRelayGroupSize(), CountUngranted());
  // A relay that uploads the request to each host spreads the replies itself.
  if (writer_.GetUploadTime() > Duration::zero()) return max_count;
  const auto fitting_count = static_cast<size_t>(
      (ingress_.GetLimits().queue_size + ConvertToBytes(spread)) / work.wire_bytes);
  size_t count = std::clamp<size_t>(fitting_count / 2, 1, max_count);
  // The replies of one host follow each other on its link, and a second frame would wake it again.
  const size_t held_count = table_.GetCount(ShardState::kHeld);
  while (count < std::min({fitting_count, held_count, kMaxTargetCount}) &&
         order_[next_index_ + count]->host == order_[next_index_ + count - 1]->host) {
    ++count;
  }
  return count;
}

bool RequestScheduler::GrantRetry(ServiceClass service_class) {
  while (retries_.back()->state != ShardState::kRetrying) retries_.pop_back();
  Shard& shard = *retries_.back();
  ReplyGrant grant{ComputeGrantSize(), service_class};
  // If the reply is only late, a repeated grant duplicates no more than one datagram.
  // If it is announced, its transfer does the granting.
  if (!shard.needs_body) {
    grant.size = std::min<size_t>(grant.size, shard.IsAnnounced() ? 0 : GetDatagramCapacity());
  }
  const PortWork work = EstimateGrantWork(grant.size);
  const std::optional<Duration> port_delay = ingress_.TryReserve(work, service_class);
  if (!port_delay) return false;
  writer_.SendRetry(shard, grant);
  MarkSent(shard, ShardState::kAwaited, work, services_.now + *port_delay);
  return true;
}

void RequestScheduler::GrantShards(size_t count, const ReplyGrant& grant, PortWork work,
                                   Duration port_delay) {
  for (const Shard* shard :
       std::span(order_).subspan(next_index_, std::min(count, kMaxTargetCount)))
    PrefetchObject(*shard);
  // Shards that have responded without a grant are skipped. The front of `order_` has been sent, so
  // it is reused as the output buffer.
  for (size_t index = 0; index < count; ++next_index_) {
    if (order_[next_index_]->state <= ShardState::kUngranted) order_[index++] = order_[next_index_];
  }
  const std::span<Shard* const> shards = std::span(order_).first(count);
  writer_.SendRequests(shards, grant);
  const Time wait_time = services_.now + port_delay + ingress_.GetPortTime(work * count) / 2;
  for (Shard* shard : shards) MarkSent(*shard, ShardState::kAwaited, work, wait_time);
}

void RequestScheduler::MarkSent(Shard& shard, ShardState state, PortWork work, Time wait_time) {
  if (shard.state != ShardState::kUngranted && shard.request_count < UINT8_MAX) {
    ++shard.request_count;
  }
  const bool is_retry = !shard.needs_body;
  if (shard.state == ShardState::kUngranted || shard.needs_body) shard.grant_time = wait_time;
  if (std::exchange(shard.needs_body, false)) {
    if (shard.state == ShardState::kHeld) shard.first_start_time = services_.now;
    shard.start_time = services_.now;
    shard.delivery_time = services_.now + writer_.GetUploadTime();
  }
  table_.SetState(shard, state);
  shard.reservation += work;
  shard.wait_time = wait_time;
  if (is_retry && shard.timeout_count > 0) shard.retry_time = std::min(shard.retry_time, wait_time);
}

void RequestScheduler::RecordAnnouncement(const Shard& shard, uint64_t size,
                                          Duration handler_time) {
  max_reply_size_ = std::max(max_reply_size_, size);
  max_handler_time_ = std::max(max_handler_time_, handler_time);
  short_call_count_ += shard.handler_time <= kGatherTuning.batches.max_handler_time;
  sample_.AddHandlerTime(shard.start_time, handler_time);
  // Only large replies announce themselves without a grant, so those would bias the sample.
  if (shard.state == ShardState::kUngranted) return;
  if (shard.request_count == 1) {
    history_.GetArrivalDelay().AddSample(
        std::max(shard.lateness - services_.socket_delay, Duration::zero()));
  }
  sample_.AddSize(size, ComputeReplyWork(services_, size));
}

void RequestScheduler::UpdateHistory() {
  if (sample_.GetCount() == 0) return;
  for (const Shard& shard : table_.GetShards()) {
    if (!shard.HasResult() && !shard.receiver && shard.last_progress == CallProgress::kRunning) {
      max_handler_time_ = std::max(max_handler_time_, services_.now - shard.start_time);
    }
  }
  const double mean_size = sample_.GetMeanSize();
  const double outlier_size = std::max<double>(
      mean_size * std::max(kGatherTuning.history.outlier_factor, table_.GetSize() / 8.0),
      kGatherTuning.history.outlier_factor * services_.options.mtu);
  history_.AddGather(
      {.mean_reply_size = mean_size,
       .has_outlier = max_reply_size_ > outlier_size,
       .spread = sample_.GetSpread(),
       .max_handler_time = max_handler_time_,
       .short_call_share = 1.0 * short_call_count_ / sample_.GetHandlerTimes().GetCount()});
}

}  // namespace coflow
