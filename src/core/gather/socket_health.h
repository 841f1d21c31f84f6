// Judges how late this host responds to requests, and reports it to the OutlierTable if that
// happens often. Only the host sees all of its calls, so only it can tell a share of them from
// chance.
//
// It measures how long requests wait in its socket. But a virtual machine or a link can also delay
// them before that, so leads tell it of the calls that it was too late for.
// See journal/slow-hosts-on-machines.md.
#pragma once

#include "core/gather/outlier_table.h"

namespace coflow {

class SocketHealth {
 public:
  SocketHealth(const NodeServices& services, OutlierTable& outliers)
      : services_(services), outliers_(outliers) {}

  // Call for each request, with RequestBody::usual_delay_us. Returns true if it was read late, and
  // the host is an outlier.
  bool RecordRequest(Duration usual_delay);
  // An outlier gets Pings in place of requests.
  void RecordPing() {
    if (IsOutlier()) RecordRead();
  }
  // Another replica has answered a call of `lead`, for which this host was silent for `silence`.
  void RecordSilence(HostId lead, Duration silence);
  [[nodiscard]] bool IsOutlier() const {
    return outliers_.Find({services_.options.host}).has_value();
  }
  // Most gathers that call this host then wait for it alone.
  [[nodiscard]] bool IsRareOutlier() const {
    return IsOutlier() && outliers_.GetLateHostShare() < kGatherTuning.health.rare_outlier_share;
  }

 private:
  bool RecordRead();
  [[nodiscard]] bool IsOftenSilent() const;

  const NodeServices& services_;
  OutlierTable& outliers_;
  Duration max_timely_delay_ = kGatherTuning.health.min_outlier_delay;
  Duration max_delay_{};  // The longest recent one.
  // Moving averages over the requests.
  double late_share_ = 0;
  double silent_share_ = 0;
  Duration mean_silence_{};
  // The last leads in three racks that have reported a silence, newest first.
  std::array<OutlierWitness, 3> witnesses_;
};

}  // namespace coflow
