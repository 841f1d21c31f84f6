#include "core/gather/socket_health.h"

namespace coflow {
namespace {

constexpr const GatherTuning::Health& kSocketHealth = kGatherTuning.health;

}  // namespace

bool SocketHealth::RecordRequest(Duration usual_delay) {
  max_timely_delay_ = std::max(usual_delay, kSocketHealth.min_outlier_delay);
  silent_share_ -= silent_share_ / kSocketHealth.silence_window;
  return RecordRead();
}

bool SocketHealth::RecordRead() {
  const int window = kSocketHealth.lateness_window;
  const bool is_late = services_.socket_delay > max_timely_delay_;
  late_share_ += ((is_late ? 1 : 0) - late_share_) / window;
  max_delay_ = std::max(services_.socket_delay, max_delay_ - max_delay_ / (4 * window));
  if (!is_late || late_share_ <= kSocketHealth.max_late_share) return false;
  outliers_.ReportHost(max_delay_, IsOftenSilent());
  return true;
}

void SocketHealth::RecordSilence(HostId lead, Duration silence) {
  // An outlier sees everyone else late.
  if (outliers_.Find({lead})) return;
  auto* const slot =
      std::find_if(witnesses_.begin(), witnesses_.end() - 1,
                   [&](const auto& witness) { return services_.ShareRack(witness.host, lead); });
  std::rotate(witnesses_.begin(), slot, slot + 1);
  witnesses_.front() = {lead, services_.now};
  silent_share_ += 1.0 / kSocketHealth.silence_window;
  const int window = mean_silence_ == Duration::zero() ? 1 : kSocketHealth.lateness_window;
  mean_silence_ += (silence - mean_silence_) / window;
  if (IsOftenSilent()) outliers_.ReportHost(mean_silence_, /*is_lasting=*/true);
}

bool SocketHealth::IsOftenSilent() const {
  return silent_share_ > kSocketHealth.max_silent_share &&
         witnesses_.back().time > services_.now - kSocketHealth.max_host_lifetime;
}

}  // namespace coflow
