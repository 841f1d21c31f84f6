// Schedules the port through which this host receives: plans it, and lets demands grant bytes in
// the order of the plan.
//
// Two limits apply. A pacer releases grants at the port's rate, less what arrives without a grant
// and plus the time for which busy senders leave the port idle, which keeps the switch queue short.
// A window bounds granted bytes by the bandwidth-delay product plus part of the port buffer, in
// case delayed senders respond together. A sender that does not respond in time gives its share of
// the window to the next one.
//
// A daemon that wakes up less often than the buffer drains cannot fill its port within those
// limits. But one sender cannot outrun the port. So one flow at a time may then *stream*: most of
// its bytes do not count against the window, and the pacer releases them early. See
// journal/large-replies.md.
#pragma once

#include "core/port/port_planner.h"
#include "core/port/socket_pacer.h"

namespace coflow {

class IngressPort;

class IngressDemand : public Demand {
 public:
  IngressDemand(IngressPort& port, CoflowKey key, std::vector<Proposal>& proposals);

  // The flow order of the demand's next grant (see Policy::ComputeFlowOrder), if it can grant in
  // `service_class` now.
  virtual std::optional<int64_t> GetNextFlowOrder(ServiceClass service_class) = 0;
  // Makes that grant, or returns false if the port has no room for it. It must not schedule,
  // unschedule or destroy a demand.
  virtual bool GrantNext(ServiceClass service_class) = 0;
  // The sender, if the demand has exactly one flow.
  [[nodiscard]] virtual std::optional<HostId> GetSoleSender() const = 0;
};

// Awaited bytes that count against one of the port's two windows.
struct WindowCharge {
  [[nodiscard]] uint64_t GetCountedSize() const { return std::min(size, max_counted_size); }

  uint64_t size = 0;
  bool is_background = false;
  // A sender with a slower link counts with at most its rate's share of the window. Its further
  // bytes queue at its own port.
  uint64_t max_counted_size = UINT64_MAX;
};

class IngressPort {
 public:
  // All in bytes.
  struct Limits {
    [[nodiscard]] uint64_t GetWindowSize(ServiceClass service_class) const {
      return IsBackground(service_class) ? background_window_size : window_size;
    }

    uint64_t queue_size;  // The most that the pacer lets queue at the port.
    uint64_t flow_size;   // The most that one flow may have outstanding.
    uint64_t window_size;
    uint64_t background_window_size;
    // The most that the streaming flow may have outstanding, or 0 if no flow may stream.
    uint64_t stream_size = 0;
  };

  IngressPort(NodeServices& services, Transmitter& transmitter, Policy& policy, HostMeters& meters);

  // Call for every datagram from the network. It counts as unscheduled, and so delays later grants,
  // unless NoteArrival or ReleaseReservation follows.
  void NoteDatagrams(HostId sender, PortWork work);
  // Plans if that is due, and serves demands while the pacer and the window have room.
  void Poll();

  // Charges a grant of `size` bytes to the pacer and the window. Returns false if either has no
  // room; a later Poll then serves the demand again. Only for use in GrantNext.
  bool TryCharge(WindowCharge& charge, HostId sender, uint64_t size, ServiceClass service_class);
  // Whether the flow of `charge`, which belongs to `demand`, may stream.
  [[nodiscard]] bool CanStream(const IngressDemand& demand, const WindowCharge& charge,
                               HostId sender) const;
  // The counterpart of TryCharge for such a flow.
  bool TryChargeStream(WindowCharge& charge, uint64_t size, ServiceClass service_class);
  // Call when the flow of `charge` has fewer bytes outstanding, and with 0 before `charge` is
  // destroyed.
  void UpdateStream(const WindowCharge& charge, uint64_t outstanding_size) {
    if (stream_ != &charge) return;
    stream_time_ = services_.now;
    if (outstanding_size <= GetCountedStreamSize()) stream_ = nullptr;
  }
  // `size` new bytes arrived from `sender`.
  void NoteArrival(WindowCharge& charge, HostId sender, uint64_t size);
  // The charged bytes are no longer expected soon.
  void Uncharge(WindowCharge& charge) { Uncharge(charge, charge.size); }

  // A reservation is port time for flows whose size and time of arrival are estimates. It counts
  // against the pacer but not against the window. These return its offset: how long the port is
  // busy with earlier grants. TryReserve is the counterpart of TryCharge. Reserve takes the time
  // out of turn, can be called at any time, and delays every later grant. Flows that arrive spread
  // over `lookahead` may be reserved that much earlier.
  std::optional<Duration> TryReserve(PortWork work, ServiceClass service_class,
                                     Duration lookahead = {});
  Duration Reserve(PortWork work);
  // Ends part of a reservation. If `has_arrived`, the real size of the datagrams replaces it.
  void ReleaseReservation(PortWork work, bool has_arrived);

  // Whether the time from a grant in `service_class` to its bytes would now measure the path and no
  // queue.
  [[nodiscard]] bool CanSampleRtt(ServiceClass service_class) const;
  void AddRttSample(Duration sample, bool is_bulk);

  [[nodiscard]] Duration GetPortTime(PortWork work) const { return capacity_.GetTime(work); }
  // The port time of everything that is granted or reserved and has not yet had its time.
  [[nodiscard]] Duration GetBacklog() const {
    return std::max(port_idle_time_ - services_.now, Duration::zero());
  }
  // The port time that the planned demands in the deadline class still need.
  [[nodiscard]] Duration GetPlannedTime() const { return planner_.GetPlannedTime(); }
  // Whether the port and the event loop have so little work for the next `time_left` that overdue
  // bytes are in no queue, and that a needless request for them would delay no coflow.
  [[nodiscard]] bool HasSpareTime(Duration time_left) const {
    return GetPlannedTime() + GetBacklog() <
               Scale(time_left, kPortTuning.ingress.max_spare_time_load) &&
           fabric_.GetOverloadLevel() == 0 && !capacity_.IsCpuBusy();
  }
  // Whether the port has recently granted bytes with a deadline.
  [[nodiscard]] bool HasRecentForeground() const;
  // As of the last Poll that served demands.
  [[nodiscard]] const Limits& GetLimits() const { return limits_; }
  // After this time without data, the sender of the bytes in `charge` counts as stalled.
  [[nodiscard]] Duration GetStallTimeout(const WindowCharge& charge) const;
  [[nodiscard]] const RttEstimator& GetRtt() const { return bulk_rtt_ ? *bulk_rtt_ : rtt_; }
  [[nodiscard]] uint64_t GetChargedSize() const {
    return foreground_size_ + background_size_ +
           (stream_ != nullptr ? stream_->size - stream_->GetCountedSize() : 0);
  }
  [[nodiscard]] PortWork GetReservedWork() const { return reserved_work_; }
  SocketPacer& GetSocketPacer() { return socket_pacer_; }
  PortCapacity& GetCapacity() { return capacity_; }
  PortPlanner& GetPlanner() { return planner_; }

 private:
  [[nodiscard]] Duration GetPacingTime(PortWork work) const;
  [[nodiscard]] Duration GetByteTime(uint64_t wire_bytes) const;
  [[nodiscard]] Duration GetPayloadTime(uint64_t size) const;
  [[nodiscard]] uint64_t GetMinWindowSize() const {
    return 2 * (services_.options.mtu + kFramingBytes);
  }
  // The bytes by which the window exceeds the path, unless the daemon wakes up late.
  [[nodiscard]] uint64_t GetExcessSize() const;
  // The bytes of a stream that count against the window.
  [[nodiscard]] uint64_t GetCountedStreamSize() const { return GetExcessSize() / 2; }
  [[nodiscard]] Limits ComputeLimits() const;
  void UpdatePacer();
  // Returns false, and schedules a Poll, unless the pacer has room for `time`.
  bool CheckPacerRoom(Duration time, ServiceClass service_class, bool is_stream = false);
  // Replaces `charge` with the larger `new_charge`, if the pacer and the window have room.
  bool TryIncreaseCharge(WindowCharge& charge, const WindowCharge& new_charge,
                         ServiceClass service_class, bool is_stream);
  void AddReservation(PortWork work);
  void ChargePacer(Duration time, ServiceClass service_class);
  void Uncharge(WindowCharge& charge, uint64_t size);
  // These return false once the pacer or the window has no room. `demands` have equal orders.
  bool ServeClass(ServiceClass service_class);
  bool ServeDemands(std::span<Demand* const> demands, ServiceClass service_class);
  bool GrantNext(IngressDemand& demand, ServiceClass service_class);
  // IngressDemand::GetNextFlowOrder, unless a limit of the demand's class prevents the grant.
  std::optional<int64_t> FindNextFlowOrder(IngressDemand& demand, ServiceClass service_class);

  NodeServices& services_;
  RttEstimator& rtt_;
  FabricEstimator& fabric_;
  PortCapacity capacity_;
  PortPlanner planner_;
  SocketPacer socket_pacer_{services_, capacity_};
  // While the port has only bulk coflows. Their samples include their own queues, so they must not
  // reach the estimate by which deadlines are planned.
  std::optional<RttEstimator> bulk_rtt_;
  Timer pacer_timer_;
  Time port_idle_time_;  // When the port will have passed all that was granted or has arrived.
  // Advances by the port time of each arrival, and so falls behind the clock while the port is
  // idle.
  Time arrival_clock_;
  Time grant_resume_time_ = Time::min();  // Later than now while the socket has a long backlog.
  Time foreground_time_ = Time::min();
  uint64_t foreground_size_ = 0;
  uint64_t background_size_ = 0;
  const WindowCharge* stream_ = nullptr;  // That of the streaming flow.
  Time stream_time_;                      // Of its last grant or bytes.
  PortWork reserved_work_;
  // What has arrived since the last Poll, and the grants and reservations that it has ended.
  PortWork arrived_work_;
  PortWork scheduled_work_;
  uint64_t granted_bytes_ = 0;  // The total of all grants and reservations.
  Limits limits_;
  // The min-heap of ServeDemands: a lower bound of a demand's next flow order, and its index.
  std::vector<std::pair<int64_t, size_t>> turns_;
};

}  // namespace coflow
