// Holds the latest AdmissionLimits of a client's node, for the threads that call CreateSpec.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "base/admission_limits.h"

namespace coflow {

class AdmissionGate {
 public:
  // A process has one gate for each daemon and user, so that a new client starts with the limits of
  // the earlier ones. Thread-safe.
  static std::shared_ptr<AdmissionGate> GetShared(const std::string& socket_path, uint32_t uid);

  // The I/O thread must not wait for a descheduled reader, so it then skips the update. The node
  // sends another one in response to that reader's Open.
  void SetLimits(AdmissionLimits limits) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    limits_ = std::move(limits);
    expiry_ = limits_.thresholds.empty() ? Time::min() : limits_.expiry;
  }

  // Thread-safe.
  [[nodiscard]] bool ShouldShed(const CoflowSpec& spec, std::span<const ExpectedFlow> flows,
                                Time now) const {
    if (now >= expiry_.load(std::memory_order_relaxed)) return false;
    const std::shared_lock lock(mutex_);
    return FindOverloadedHost(limits_, spec, flows, now).has_value();
  }

 private:
  mutable std::shared_mutex mutex_;
  AdmissionLimits limits_;
  std::atomic<Time> expiry_ = Time::min();  // Spares the lock while nothing is shed.
};

}  // namespace coflow
