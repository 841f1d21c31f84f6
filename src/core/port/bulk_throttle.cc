#include "core/port/bulk_throttle.h"

#include <cmath>

namespace coflow {

void BulkThrottle::Update() {
  const Time now = services_.now;
  if (now == update_time_) return;
  const std::chrono::duration<double> elapsed = now - std::exchange(update_time_, now);
  const Duration burst_time = std::max<Duration>(services_.GetWakeUpAllowance(), 1ms);
  debt_ = std::max(debt_ - Scale(elapsed, GetShare()), -Scale(burst_time, GetShare()));
  used_share_ *= std::exp(-elapsed / kPortTuning.bulk_usage_window);

  const Time excess_time = queries_.GetExcessDelayTime();
  const bool is_undisturbed = excess_time < now - kPortTuning.bulk_recovery_time;
  if (!is_undisturbed && excess_time > decrease_time_ + queries_.GetDelayTarget()) {
    share_ = std::min(share_, used_share_) / 2;
    decrease_time_ = now;
  } else if (!queries_.HasRecentQueries()) {
    share_ = used_share_;
  } else if (is_limiting_) {
    const Duration doubling_time =
        is_undisturbed ? kPortTuning.fast_bulk_doubling_time : kPortTuning.slow_bulk_doubling_time;
    share_ *= std::exp2(std::min(elapsed / doubling_time, 1.0));
  } else if (!is_undisturbed) {
    // Without recent delays the share stays, so that bulk can fill the gaps between queries.
    share_ = std::min(share_, 2 * used_share_);
  }
  share_ = std::clamp(share_,
                      is_undisturbed ? kPortTuning.initial_bulk_share : kPortTuning.min_bulk_share,
                      kPortTuning.max_bulk_share);
  is_limiting_ = debt_ > Duration::zero();
}

bool BulkThrottle::CheckRoom() {
  if (!queries_.HasRecentQueries()) return true;
  Update();
  if (debt_ <= Duration::zero()) return true;
  is_limiting_ = true;
  // Waiting for a small credit lets several grants share a wake-up.
  timer_.Set(services_.now + std::min<Duration>(Scale(debt_, 1 / GetShare()) + 250us,
                                                kPortTuning.bulk_usage_window / 4));
  return false;
}

void BulkThrottle::Charge(Duration link_time) {
  Update();
  used_share_ += std::chrono::duration<double>(link_time) / kPortTuning.bulk_usage_window;
  if (queries_.HasRecentQueries()) debt_ += link_time;
}

}  // namespace coflow
