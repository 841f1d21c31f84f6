// Appends the core's records to the store, and runs callbacks once they are durable.
#pragma once

#include <deque>
#include <functional>

#include "base/check.h"
#include "base/error.h"
#include "core/replication/latency_estimate.h"
#include "core/services.h"
#include "store/store.h"
#include "wire/records.h"
#include "wire/tagged.h"

namespace coflow {

// Work in proportion to a table or to a large coflow is done in slices of this many entries or
// flows, with a pause between them in which the event loop serves other coflows.
inline constexpr size_t kSliceSize = 1024;
inline constexpr Duration kSliceInterval = 200us;

// A writer of payloads starts a sync at this backlog, even if nothing waits for one yet.
inline constexpr uint64_t kEarlySyncBytes = 256 << 10;

// The sync delay of a write that nobody waits for. The store syncs it within a second.
inline constexpr std::optional<Duration> kLazySync;

class LogWriter {
 public:
  LogWriter(NodeServices& services, Store& store);

  template <typename Message>
  PayloadRef AppendRecord(Group group, const Message& record, PayloadRef payload = nullptr) {
    append_time_ = services_.now;
    record_buffer_.clear();
    EncodeTagged<Record>(record_buffer_, record);
    return store_.Append(group, record_buffer_, std::move(payload));
  }
  // Starts a sync within `sync_delay`, and calls `callback` from a later RunCallbacks, once
  // everything appended so far is durable.
  void WaitUntilDurable(std::optional<Duration> sync_delay, std::function<void()> callback);
  // Returns true if a callback ran.
  bool RunCallbacks();

  [[nodiscard]] Duration GetSyncLatency() const { return sync_latency_.GetLatency(); }
  [[nodiscard]] Duration GetMinSyncLatency() const {
    return std::min(min_sync_latency_, GetSyncLatency());
  }
  // The most by which a sync exceeded the device's least latency, since the last call.
  Duration TakeMaxQueueingTime() { return std::exchange(max_queueing_time_, {}); }
  [[nodiscard]] Store& GetStore() const { return store_; }

 private:
  struct Waiter {
    LogSequence sequence;
    std::optional<LatencyEstimate::Sample> sample;
    std::function<void()> callback;
  };

  void AddSyncSample(const LatencyEstimate::Sample& sample);

  NodeServices& services_;
  Store& store_;
  std::deque<Waiter> waiters_;
  LatencyEstimate sync_latency_{300us};
  Duration min_sync_latency_ = 1s;
  Time append_time_;
  Duration max_queueing_time_{};
  Timer sync_timer_;
  std::vector<std::byte> record_buffer_;
};

// Returns nothing unless `bytes` start with a valid value.
template <typename Value>
std::optional<Value> DecodeValue(Bytes bytes) {
  Value value{};
  Decoder decoder(bytes);
  decoder(value);
  return decoder.IsValid() ? std::optional(std::move(value)) : std::nullopt;
}

// A copy in memory of a record's payload, which is empty if `payload` is null. It reads the disk,
// so it is for use while the log is replayed. It repeats a read that fails.
Result<PayloadRef> LoadPayload(const PayloadRef& payload);

// Calls LoadPayload and DecodeValue.
template <typename Value>
Result<Value> LoadValue(const PayloadRef& payload) {
  return LoadPayload(payload).and_then([](const PayloadRef& copy) -> Result<Value> {
    if (auto value = DecodeValue<Value>(copy->GetResidentBytes())) return std::move(*value);
    return MakeError(ErrorCode::kDataLoss, "a payload of {} bytes does not decode",
                     copy->GetSize());
  });
}

}  // namespace coflow
