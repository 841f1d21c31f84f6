// Judges how late this host reads the requests in its socket, against the delay that their leads
// see from other hosts, and reports the host to the OutlierTable if that happens often.
#pragma once

#include "core/gather/gather_tuning.h"
#include "core/gather/outlier_table.h"

namespace coflow {

class SocketHealth {
 public:
  SocketHealth(const NodeServices& services, OutlierTable& outliers)
      : services_(services), outliers_(outliers) {}

  // Call for each request, with RequestBody::usual_delay_us. Returns true if it was read late, and
  // the host is an outlier.
  bool RecordRequest(Duration usual_delay) {
    max_timely_delay_ = std::max(usual_delay, kGatherTuning.health.min_outlier_delay);
    return RecordRead();
  }
  // An outlier gets Pings in place of requests.
  void RecordPing() {
    if (IsOutlier()) RecordRead();
  }
  [[nodiscard]] bool IsOutlier() const {
    return outliers_.Find({services_.options.host}).has_value();
  }

 private:
  bool RecordRead() {
    const GatherTuning::Health& tuning = kGatherTuning.health;
    const bool is_late = services_.socket_delay > max_timely_delay_;
    late_share_ += ((is_late ? 1 : 0) - late_share_) / tuning.lateness_window;
    max_delay_ =
        std::max(services_.socket_delay, max_delay_ - max_delay_ / (4 * tuning.lateness_window));
    if (!is_late || late_share_ <= tuning.max_late_share) return false;
    outliers_.ReportSelf(std::nullopt, max_delay_);
    return true;
  }

  const NodeServices& services_;
  OutlierTable& outliers_;
  Duration max_timely_delay_ = kGatherTuning.health.min_outlier_delay;
  double late_share_ = 0;  // A moving average over the requests.
  Duration max_delay_{};   // The longest recent one.
};

}  // namespace coflow
