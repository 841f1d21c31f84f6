#include "core/replication/read_barrier.h"

#include "base/error.h"

namespace coflow {
namespace {

// In outcome timeouts. With the default settings, a wait outlasts the restart of a witness.
constexpr int kTimeoutMultiple = 5;
constexpr Duration kMaxCheckInterval = 250ms;

}  // namespace

void ReadBarrier::WaitUntilConfirmed(Time time, std::function<void(Result<>)> callback) {
  if (waiters_.empty()) {
    first_check_time_ = Time::min();
    timer_.Set(services_.now);
  }
  waiters_.push_back({time, services_.now + kTimeoutMultiple * services_.options.outcome_timeout,
                      std::move(callback)});
}

void ReadBarrier::Advance() {
  const Time now = services_.now;
  for (size_t count = 0; !waiters_.empty(); ++count) {
    if (count == kSliceSize) return timer_.Set(now + kSliceInterval);
    const bool is_confirmed = IsConfirmed(waiters_.front().time);
    if (!is_confirmed && now < waiters_.front().expiry && !facts_.GetFencingError()) break;
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter.callback(is_confirmed ? Result<>() : tl::unexpected(ExplainTimeout()));
  }
  if (waiters_.empty()) return;
  const bool is_retry = !IsConfirmed(first_check_time_);
  if (!is_retry || now >= next_check_time_) {
    if (!is_retry) first_check_time_ = now;
    next_check_time_ = now + std::min(now - first_check_time_, kMaxCheckInterval) +
                       std::min(4 * facts_.GetCommitLatency(), kMaxCheckInterval);
    timer_.Set(std::min(next_check_time_, waiters_.front().expiry));
    return facts_.RenewLease(is_retry, [this] { timer_.Set(services_.now); });
  }
  timer_.Set(std::min(next_check_time_, waiters_.front().expiry));
}

Error ReadBarrier::ExplainTimeout() const {
  if (auto error = facts_.GetFencingError()) return std::move(*error);
  const HostId host = services_.options.host;
  const WitnessGroup& group = facts_.GetWitnessGroup();
  std::string cause = group.Diagnose().message;
  if (cause.empty()) {
    cause = fmt::format(
        "its witnesses (hosts {}) do not respond; if that is permanent, run `coflow recover` on "
        "host {}",
        fmt::join(group.GetWitnesses(), ", "), host);
  }
  return MakeError(ErrorCode::kUnavailable,
                   "host {} cannot rule out that a daemon on another data directory has replaced "
                   "it: {}",
                   host, cause)
      .value();
}

}  // namespace coflow
