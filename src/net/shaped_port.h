// Runs a Port against a clock that is sampled late and irregularly. Sans-IO.
#pragma once

#include <algorithm>

#include "absl/functional/function_ref.h"
#include "base/payload.h"
#include "net/port.h"

namespace coflow {

struct ReleaseTiming {
  // A backlogged port asks for one wake-up per quantum.
  Duration quantum{};
  // Datagrams whose transmission starts this soon are released without another wake-up.
  Duration lookahead{};
  // If the caller is later than this, the line stalls; this bounds the burst that follows.
  std::optional<Duration> max_lag;
};

// A datagram is released when its transmission starts, so an idle port passes it on at once, with
// no copy and no timer. The line then stays busy for the datagram's wire time.
template <typename Metadata>
class ShapedPort {
 public:
  using Release = absl::FunctionRef<void(const Metadata&, Bytes)>;

  ShapedPort(const PortOptions& options, const ReleaseTiming& timing)
      : port_(options), timing_(timing) {}

  void Submit(Time arrival, uint8_t dscp, const Metadata& metadata, Bytes plaintext,
              Release release) {
    Advance(arrival, release);
    const size_t udp_payload_bytes = plaintext.size() + kEnvelopeBytes;
    const bool was_idle = port_.IsIdle();
    Held held;
    if (!was_idle) held = Hold(metadata, plaintext);
    if (!port_.Enqueue(clock_, dscp, udp_payload_bytes, std::move(held))) {
      ++drop_count_;
      Recycle(held);  // NOLINT(bugprone-use-after-move): a refused packet is not moved from.
    } else if (was_idle) {
      release(metadata, plaintext);
    }
  }

  // Every arrival before `now` must have been submitted; later ones count as arriving at `now`.
  void Advance(Time now, Release release) {
    clock_ = std::max(clock_, now);
    if (timing_.max_lag) port_.StallUntil(clock_ - *timing_.max_lag);
    while (port_.HasWaiting() && port_.GetNextDeparture() <= clock_ + timing_.lookahead) {
      const Time start_time = port_.GetNextDeparture();
      port_.Dequeue();
      Held& held = port_.GetCurrent();
      if constexpr (requires { held.metadata.arrival; }) held.metadata.arrival = start_time;
      release(held.metadata, held.plaintext);
      Recycle(held);
    }
    if (port_.GetNextDeparture() <= clock_) port_.Dequeue();
  }

  // When to call Advance next.
  [[nodiscard]] Time GetTimeout() const {
    if (!port_.HasWaiting()) return kNever;
    return std::max(port_.GetNextDeparture() - timing_.lookahead, clock_ + timing_.quantum);
  }

  void OverrideRate(double mbps) { port_.OverrideRate(mbps); }
  [[nodiscard]] bool HasWaitingIn(uint8_t queue) const { return port_.HasWaitingIn(queue); }
  [[nodiscard]] uint64_t GetDropCount() const { return drop_count_; }

 private:
  static constexpr size_t kMaxSpareBufferCount = 128;

  struct Held {
    Metadata metadata;
    std::vector<std::byte> plaintext;
  };

  Held Hold(const Metadata& metadata, Bytes plaintext) {
    Held held{metadata};
    if (!spare_buffers_.empty()) {
      held.plaintext = std::move(spare_buffers_.back());
      spare_buffers_.pop_back();
    }
    held.plaintext.assign(plaintext.begin(), plaintext.end());
    return held;
  }

  void Recycle(Held& held) {
    if (spare_buffers_.size() < kMaxSpareBufferCount) {
      spare_buffers_.push_back(std::move(held.plaintext));
    }
  }

  Port<Held> port_;
  ReleaseTiming timing_;
  Time clock_;
  std::vector<std::vector<std::byte>> spare_buffers_;
  uint64_t drop_count_ = 0;
};

}  // namespace coflow
