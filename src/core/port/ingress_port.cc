#include "core/port/ingress_port.h"

#include "base/check.h"

namespace coflow {
namespace {

bool IsDemotedQuery(const Demand& demand) {
  return !IsBulk(demand.GetSpec()) && HasDemotedPriority(demand.GetTerms().status);
}

}  // namespace

IngressDemand::IngressDemand(IngressPort& port, CoflowKey key, std::vector<Proposal>& proposals)
    : Demand(port.GetPlanner(), key, proposals) {}

IngressPort::IngressPort(NodeServices& services, Transmitter& transmitter, Policy& policy,
                         HostMeters& meters)
    : services_(services),
      rtt_(transmitter.GetRtt()),
      fabric_(meters.fabric),
      capacity_(meters, PortSide::kIngress),
      planner_(services, policy, meters, capacity_),
      pacer_timer_(services.timers, [] {}),
      limits_(ComputeLimits()) {}

Duration IngressPort::GetPacingTime(PortWork work) const {
  return planner_.HasRecentQueries() ? capacity_.GetPacingTime(work) : capacity_.GetLinkTime(work);
}

// The pacing time of `wire_bytes` in full datagrams.
Duration IngressPort::GetByteTime(uint64_t wire_bytes) const {
  return GetPacingTime({wire_bytes, wire_bytes / services_.options.mtu});
}

Duration IngressPort::GetPayloadTime(uint64_t size) const {
  return GetPacingTime(ComputePayloadWork(services_, size));
}

bool IngressPort::HasRecentForeground() const {
  return services_.now < foreground_time_ + kPortTuning.ingress.foreground_memory;
}

uint64_t IngressPort::GetExcessSize() const {
  const NodeOptions& options = services_.options;
  const uint64_t buffer_size = std::min(options.port_buffer_bytes, options.socket_buffer_bytes);
  return std::max(GetMinWindowSize(),
                  static_cast<uint64_t>(buffer_size * options.transport.window_buffer_share));
}

IngressPort::Limits IngressPort::ComputeLimits() const {
  const NodeOptions& options = services_.options;
  constexpr uint64_t kReferenceBytes = 1 << 20;
  const auto get_bytes = [rate = kReferenceBytes /
                                 static_cast<double>(GetByteTime(kReferenceBytes).count())](
                             Duration time) { return static_cast<uint64_t>(time.count() * rate); };
  const uint64_t minimum = GetMinWindowSize();
  const uint64_t buffer_size = std::min(options.port_buffer_bytes, options.socket_buffer_bytes);
  const uint64_t excess_size = GetExcessSize();
  // Everything granted can end up in the socket while the daemon is descheduled.
  const uint64_t socket_size = std::max(minimum, options.socket_buffer_bytes * 3 / 4);
  const uint64_t wake_up_size =
      get_bytes(std::min(services_.GetWakeUpAllowance(), kPortTuning.ingress.max_queue_time));
  const bool is_shared = HasRecentForeground();
  // One sender cannot outrun this port, so only the socket bounds its window.
  const uint64_t sole_queue_size = std::min(socket_size, std::max(excess_size, 2 * wake_up_size));
  const uint64_t sole_window_size =
      std::min(socket_size, sole_queue_size + get_bytes(GetRtt().GetUpperBound()));
  if (const std::vector<Demand*>& demands = planner_.GetDemands(); demands.size() == 1) {
    const auto& demand = static_cast<const IngressDemand&>(*demands.front());
    const std::optional<HostId> sender = demand.GetSoleSender();
    if (sender && !(is_shared && IsBackground(demand.GetServiceClass())) &&
        services_.GetLinkMbps(*sender) <= services_.GetLinkMbps(options.host)) {
      return {sole_queue_size, sole_window_size, sole_window_size, sole_window_size};
    }
  }
  const uint64_t path_size = get_bytes(GetRtt().GetBase());
  // A daemon that wakes up late fills the whole buffer, so that its port is not idle meanwhile.
  const uint64_t burst_size = std::max(excess_size, std::min(wake_up_size, buffer_size));
  const uint64_t window_size = std::min(path_size + burst_size, socket_size);
  const uint64_t queue_size = std::min(
      std::max<uint64_t>(wake_up_size, kPortTuning.ingress.min_queue_datagrams * options.mtu),
      burst_size);
  const uint64_t stream_size = std::min(sole_window_size, socket_size - window_size);
  return {.queue_size = queue_size,
          .flow_size = std::min(path_size + queue_size, window_size),
          .window_size = window_size,
          .background_window_size =
              is_shared ? std::max({minimum, buffer_size / 3, window_size / 3}) : window_size,
          .stream_size = wake_up_size > buffer_size && stream_size > window_size ? stream_size : 0};
}

Duration IngressPort::GetStallTimeout(const WindowCharge& charge) const {
  const Duration timeout = std::max(2 * GetRtt().GetBase(), GetRtt().GetSmoothed()) +
                           GetByteTime(limits_.queue_size * 3 / 2);
  return charge.is_background ? 2 * timeout : timeout;
}

void IngressPort::NoteDatagrams(HostId sender, PortWork work) {
  const bool is_behind = services_.socket_delay > kPortTuning.ingress.max_granting_socket_delay;
  grant_resume_time_ =
      is_behind ? services_.now + kPortTuning.ingress.socket_drain_time : Time::min();
  capacity_.NoteSocketDelay();
  capacity_.NoteDatagrams(work);
  fabric_.NoteDatagrams(sender, work);
  arrived_work_ += work;
}

void IngressPort::NoteArrival(WindowCharge& charge, HostId sender, uint64_t size) {
  const uint64_t charged_size = std::min(size, charge.size);
  Uncharge(charge, charged_size);
  planner_.RecordProgress();
  if (sender != services_.options.host)
    scheduled_work_ += ComputePayloadWork(services_, charged_size);
}

// A bulk flow always has bytes outstanding, so a port with nothing else samples it all the same.
bool IngressPort::CanSampleRtt(ServiceClass service_class) const {
  return GetBacklog() <= GetRtt().GetBase() / 4 &&
         !(IsBackground(service_class) && HasRecentForeground());
}

void IngressPort::AddRttSample(Duration sample, bool is_bulk) {
  if (!is_bulk) return rtt_.AddSample(sample);
  if (HasRecentForeground()) return;
  if (!bulk_rtt_) bulk_rtt_ = rtt_;
  bulk_rtt_->AddSample(sample);
}

void IngressPort::UpdatePacer() {
  const Time now = services_.now;
  const Duration arrived_time = GetPacingTime(std::exchange(arrived_work_, {}));
  const Duration unscheduled_time =
      arrived_time - GetPacingTime(std::exchange(scheduled_work_, {}));
  arrival_clock_ += arrived_time;
  const Time latest_time = now + GetByteTime(services_.options.port_buffer_bytes);
  // The backlog can have been charged at a far lower rate than the present one.
  if (port_idle_time_ > latest_time) {
    port_idle_time_ = std::min(port_idle_time_, latest_time + GetPayloadTime(GetChargedSize()) +
                                                    GetPacingTime(reserved_work_));
  }
  // One datagram may be in transmission, so only a longer gap shows that the port was idle.
  const Duration idle_time =
      std::max(now - GetByteTime(services_.options.mtu + kFramingBytes) - arrival_clock_, {});
  arrival_clock_ = std::min(arrival_clock_ + idle_time, latest_time);
  if (GetChargedSize() == 0 && reserved_work_.wire_bytes == 0 && unscheduled_time >= 0s) return;
  // Unscheduled bytes delayed the granted bytes queued at the port. An idle port means that granted
  // bytes wait at busy senders; they count as unscheduled when they arrive. On a path that
  // holds about as much as the port buffer, grants in their place could overflow it. Reserved
  // bytes are not charged again, so their time is never refunded.
  const bool is_short_path = now + 2 * GetRtt().GetBase() < latest_time;
  const Duration refund =
      is_short_path && reserved_work_.wire_bytes == 0 ? idle_time : Duration::zero();
  port_idle_time_ = std::clamp(port_idle_time_ + unscheduled_time - refund, now,
                               std::max(latest_time, port_idle_time_));
}

void IngressPort::Poll() {
  socket_pacer_.Update(arrived_work_, reserved_work_);
  UpdatePacer();
  fabric_.ProbeIfDue(PortSide::kIngress, planner_.HasRecentQueries() ? kQueryQueue : kBulkQueue);
  planner_.PlanIfDue();
  pacer_timer_.Stop();
  if (planner_.GetDemands().empty()) return bulk_rtt_.reset();
  if (services_.now < grant_resume_time_) return pacer_timer_.Set(grant_resume_time_);
  limits_ = ComputeLimits();
  // A stalled sender can resume at any time, so no other flow streams until it has long been
  // silent.
  if (stream_ != nullptr &&
      services_.GetReadTime() > stream_time_ + kPortTuning.ingress.stream_timeout_count *
                                                   GetRtt().GetRetransmissionTimeout())
    stream_ = nullptr;
  if (planner_.HasQueryCredit() && !ServeClass(ServiceClass::kDeadline)) return;
  for (const ServiceClass service_class :
       {ServiceClass::kProtected, ServiceClass::kDeadline, ServiceClass::kDemoted,
        ServiceClass::kBulk, ServiceClass::kScavenger}) {
    if (!ServeClass(service_class)) return;
  }
}

bool IngressPort::ServeClass(ServiceClass service_class) {
  for (std::span<Demand* const> rest = planner_.GetDemands(); !rest.empty();) {
    const Demand& first = *rest.front();
    size_t count = 1;
    while (count < rest.size() && rest[count]->GetServiceClass() == first.GetServiceClass() &&
           rest[count]->GetOrder() == first.GetOrder()) {
      ++count;
    }
    // Beyond its share, protected bulk is ordinary bulk.
    const bool is_in_class = first.GetServiceClass() == service_class ||
                             (first.GetServiceClass() == ServiceClass::kProtected &&
                              service_class == ServiceClass::kBulk);
    if (is_in_class && !ServeDemands(rest.first(count), service_class)) return false;
    rest = rest.subspan(count);
  }
  return true;
}

std::optional<int64_t> IngressPort::FindNextFlowOrder(IngressDemand& demand,
                                                      ServiceClass service_class) {
  if (IsDemotedQuery(demand) && !fabric_.CheckDemotedRoom()) return std::nullopt;
  const std::optional<int64_t> flow_order = demand.GetNextFlowOrder(service_class);
  return flow_order && planner_.CheckBulkRoom(demand, service_class) ? flow_order : std::nullopt;
}

// A grant can only take room from the other demands. So an entry of `turns_` is checked again when
// it reaches the top of the heap, and a demand without an entry needs none until the next Poll.
bool IngressPort::ServeDemands(std::span<Demand* const> demands, ServiceClass service_class) {
  turns_.clear();
  for (size_t index = 0; index < demands.size(); ++index) turns_.emplace_back(INT64_MIN, index);
  while (!turns_.empty()) {
    std::ranges::pop_heap(turns_, std::greater());
    auto& demand = static_cast<IngressDemand&>(*demands[turns_.back().second]);
    const std::optional<int64_t> flow_order = FindNextFlowOrder(demand, service_class);
    if (!flow_order) {
      turns_.pop_back();
      continue;
    }
    turns_.back().first = *flow_order;
    if (turns_.back() <= turns_.front()) {
      if (service_class == ServiceClass::kProtected && !planner_.CheckProtectedShare()) return true;
      if (!GrantNext(demand, service_class)) return false;
      turns_.back().first = INT64_MIN;
    }
    std::ranges::push_heap(turns_, std::greater());
  }
  return true;
}

bool IngressPort::GrantNext(IngressDemand& demand, ServiceClass service_class) {
  const uint64_t earlier_bytes = granted_bytes_;
  if (!demand.GrantNext(service_class)) return false;
  const uint64_t size = granted_bytes_ - earlier_bytes;
  planner_.ChargeBulk(demand, service_class, ComputePayloadWork(services_, size));
  if (IsDemotedQuery(demand)) fabric_.ChargeDemoted(size);
  return true;
}

void IngressPort::Uncharge(WindowCharge& charge, uint64_t size) {
  uint64_t& window_size = charge.is_background ? background_size_ : foreground_size_;
  COFLOW_CHECK(size <= charge.size && charge.GetCountedSize() <= window_size);
  window_size -= charge.GetCountedSize();
  charge.size -= size;
  window_size += charge.GetCountedSize();
}

bool IngressPort::CheckPacerRoom(Duration time, ServiceClass service_class, bool is_stream) {
  // A stream's further bytes queue at its sender. They can arrive later than the pacer expects, so
  // the other flows leave half of the queue to them.
  const Time idle_time =
      port_idle_time_ - (is_stream ? GetByteTime(limits_.stream_size - limits_.flow_size) : 0s);
  const uint64_t queue_size = limits_.queue_size / (stream_ != nullptr && !is_stream ? 2 : 1);
  const Duration short_queue_time = GetByteTime(queue_size * 3 / 4);
  const Time grant_time =
      idle_time + time - (IsBackground(service_class) ? short_queue_time : GetByteTime(queue_size));
  if (std::min(grant_time, idle_time) <= services_.now) return true;
  // Waking for a quarter of the queue at a time lets grants share wake-ups.
  pacer_timer_.Set(std::max(std::min(grant_time, idle_time), idle_time - short_queue_time));
  return false;
}

void IngressPort::ChargePacer(Duration time, ServiceClass service_class) {
  port_idle_time_ = std::max(port_idle_time_, services_.now) + time;
  planner_.ChargeService(service_class, time);
  if (IsBackground(service_class)) return;
  foreground_time_ = services_.now;
  bulk_rtt_.reset();
}

bool IngressPort::TryCharge(WindowCharge& charge, HostId sender, uint64_t size,
                            ServiceClass service_class) {
  const uint64_t window_size = limits_.GetWindowSize(service_class);
  const double rate_share = 1.0 * capacity_.GetPacingTime({window_size, 0}) /
                            ComputeWireTime(window_size, services_.GetLinkMbps(sender));
  WindowCharge new_charge{charge.size + size, IsBackground(service_class)};
  if (rate_share < 1)
    new_charge.max_counted_size = 1 + static_cast<uint64_t>(rate_share * window_size);
  return TryIncreaseCharge(charge, new_charge, service_class, /*is_stream=*/false);
}

// A stream delays other demands by its whole window, so only the most urgent one has it. A faster
// sender, or a slower path, would queue that window in the network.
bool IngressPort::CanStream(const IngressDemand& demand, const WindowCharge& charge,
                            HostId sender) const {
  return limits_.stream_size > 0 && (stream_ == nullptr || stream_ == &charge) &&
         planner_.GetDemands().front() == &demand &&
         services_.GetLinkMbps(sender) == services_.GetLinkMbps(services_.options.host) &&
         !capacity_.GetPathMbps() && fabric_.GetOverloadLevel() == 0;
}

bool IngressPort::TryChargeStream(WindowCharge& charge, uint64_t size, ServiceClass service_class) {
  // The first bytes arrive at once, beside those that other flows were granted.
  if (stream_ == nullptr && !CheckPacerRoom(GetByteTime(limits_.queue_size / 2), service_class))
    return false;
  const WindowCharge new_charge{charge.size + size, IsBackground(service_class),
                                GetCountedStreamSize()};
  if (!TryIncreaseCharge(charge, new_charge, service_class, /*is_stream=*/true)) return false;
  stream_ = &charge;
  stream_time_ = services_.now;
  return true;
}

bool IngressPort::TryIncreaseCharge(WindowCharge& charge, const WindowCharge& new_charge,
                                    ServiceClass service_class, bool is_stream) {
  const bool is_background = new_charge.is_background;
  const uint64_t used_size =
      foreground_size_ +
      (is_background ? background_size_ : std::min(background_size_, limits_.window_size / 3));
  const uint64_t size = new_charge.size - charge.size;
  const uint64_t added_size =
      new_charge.GetCountedSize() - std::min(new_charge.GetCountedSize(), charge.GetCountedSize());
  if (used_size > 0 && used_size + added_size > limits_.GetWindowSize(service_class)) return false;
  const Duration time = GetPayloadTime(size);
  if (!CheckPacerRoom(time, service_class, is_stream)) return false;
  ChargePacer(time, service_class);
  granted_bytes_ += size;
  Uncharge(charge);
  charge = new_charge;
  (is_background ? background_size_ : foreground_size_) += charge.GetCountedSize();
  return true;
}

std::optional<Duration> IngressPort::TryReserve(PortWork work, ServiceClass service_class,
                                                Duration lookahead) {
  const Duration time = GetPacingTime(work);
  if (const std::optional<Time> wait_end = socket_pacer_.FindWaitEnd(work)) {
    pacer_timer_.Set(*wait_end);
    return std::nullopt;
  }
  if (!CheckPacerRoom(time - lookahead, service_class)) return std::nullopt;
  const Duration offset = GetBacklog();
  ChargePacer(time, service_class);
  granted_bytes_ += work.wire_bytes;
  AddReservation(work);
  return offset;
}

void IngressPort::AddReservation(PortWork work) {
  reserved_work_ += work;
  socket_pacer_.Charge(work);
}

Duration IngressPort::Reserve(PortWork work) {
  const Duration offset = GetBacklog();
  ChargePacer(GetPacingTime(work), ServiceClass::kDeadline);
  AddReservation(work);
  return offset;
}

void IngressPort::ReleaseReservation(PortWork work, bool has_arrived) {
  COFLOW_CHECK(reserved_work_.Covers(work));
  reserved_work_ -= work;
  if (has_arrived) scheduled_work_ += work;
  planner_.RecordProgress();
}

}  // namespace coflow
