// The state and services that the roles of a node share.
#pragma once

#include <algorithm>
#include <deque>

#include "core/peer/peer_clock.h"
#include "core/peer/rtt_estimator.h"
#include "sched/policy.h"
#include "wire/records.h"
#include "wire/tagged.h"

namespace coflow {

// The longest that a frame off the critical path waits for a datagram to share.
inline constexpr Duration kLazyDelay = 20ms;
inline constexpr Duration kMaxSharingDelay = 100ms;
// A delay for Transmitter::Post that only subjects the frame to pacing.
inline constexpr Duration kPacedDelay = 1ns;

// A role keeps at most this many times max_coflow_count tombstones.
inline constexpr size_t kTombstonesPerCoflow = 10;

class Context : public NodeServices {
 public:
  Context(NodeOptions node_options, Environment& node_environment, Store& node_store,
          Policy& node_policy, Time start_time);

  [[nodiscard]] Duration GetRetransmissionTimeout() const { return rtt.GetRetransmissionTimeout(); }
  // The time between the last byte of a coflow on this host and the lead's announcement.
  [[nodiscard]] Duration GetCompletionDelay(const CoflowSpec& spec) const;
  // How long a frame that nobody waits for may wait for a datagram to share. It grows with the
  // port time that one datagram for each flow would take, so it is negligible on a fast link.
  [[nodiscard]] Duration GetSharingDelay(const CoflowSpec& spec, HostId host) const;
  // The longest that an outcome from `host`, or its acknowledgement, is held before it is sent.
  [[nodiscard]] Duration GetOutcomeDelay(const CoflowSpec& spec, HostId host) const {
    return kLazyDelay + GetSharingDelay(spec, host);
  }
  // The longest that `receiver` holds the acknowledgement of an Offer, for a Grant or the outcome
  // to replace it.
  [[nodiscard]] Duration GetAcknowledgementDelay(const CoflowSpec& spec, HostId receiver) const;
  [[nodiscard]] bool IsCurrentLead(const CoflowSpec& spec) const {
    return spec.lead == options.host && spec.lead_boot_id == options.boot_id;
  }

  template <typename Message>
  PayloadRef AppendRecord(Group group, const Message& record, PayloadRef payload = nullptr) {
    record_buffer_.clear();
    EncodeTagged<Record>(record_buffer_, record);
    return store.Append(group, record_buffer_, std::move(payload));
  }
  // Calls `callback` from a later Poll, once everything appended so far is durable.
  void WaitUntilDurable(bool force_sync, std::function<void()> callback);
  // The same, for this host's part of a coflow that must complete by `deadline`.
  void SyncReceivedFlows(const CoflowSpec& spec, Time deadline, std::function<void()> callback);
  // Returns true if a callback ran.
  bool RunDurableCallbacks();
  // `time` if it is on this host's current clock, otherwise `fallback` from now.
  [[nodiscard]] Time RestoreTime(const ClockTime& time, Duration fallback) const {
    return time.clock_id == options.clock_id ? time.time : now + fallback;
  }

  Store& store;
  Policy& policy;
  RttEstimator rtt;
  Duration sync_latency = 300us;
  bool is_draining = false;

 private:
  struct DurableWaiter {
    LogSequence sequence;
    std::optional<Time> sync_time;
    std::function<void()> callback;
  };

  void AddSyncSample(Duration latency);

  std::deque<DurableWaiter> durable_waiters_;
  Duration min_sync_latency_ = 1s;
  Timer sync_timer_;
  std::vector<std::byte> record_buffer_;
};

// Decodes a record's payload as one value; returns an empty value if it cannot be read.
template <typename Value>
Value DecodePayload(const PayloadRef& payload) {
  std::vector<std::byte> bytes(payload->GetSize());
  Value value{};
  if (!payload->Read(0, bytes)) return value;
  Decoder decoder(bytes);
  decoder(value);
  return decoder.IsValid() ? value : Value{};
}

}  // namespace coflow
