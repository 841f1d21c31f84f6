// Fetches the records of some buckets from one peer, a page at a time, and serves such pages. It
// loads the directory of a starting host, and repairs what the pushes have missed.
#pragma once

#include "core/directory/record_transport.h"

namespace coflow {

enum class PullResult : uint8_t {
  kComplete,
  kSourceNotLoaded,  // All pages have arrived, but the source may lack records.
  kFailed,
};

class RecordPuller {
 public:
  // The `request_id` of a probe, and of no pull.
  static constexpr uint32_t kProbeId = UINT32_MAX;

  RecordPuller(NodeServices& services, Transmitter& transmitter, const RecordStore& store,
               RecordTransport& transport, std::function<void(PullResult)> on_end)
      : services_(services),
        transmitter_(transmitter),
        store_(store),
        transport_(transport),
        on_end_(std::move(on_end)) {}

  // Replaces a running pull.
  void StartPull(HostId source, BucketSet buckets, bool accepts_lost_records = false);
  // Asks for an empty page, which shows the state of the directory of `peer`.
  void SendProbe(HostId peer) { transport_.PostFrame(peer, RecordQueryFrame{kProbeId}); }
  [[nodiscard]] bool IsPulling() const { return timer_.IsSet(); }
  // The caller merges the frame's record.
  void CountFrame(HostId peer, const RecordFrame& frame) {
    frame_count_ += peer == source_ && frame.request_id == query_.request_id;
  }
  void HandlePage(HostId peer, const RecordPageFrame& frame);
  // The flags are those of RecordPageFrame.
  void HandleQuery(HostId peer, const RecordQueryFrame& frame, const RenewalTable& renewals,
                   bool is_loaded, bool awaits_silent_hosts);

 private:
  void SendQuery();
  void RetryPage();
  void HandleTimeout();
  void EndPull(PullResult result);

  NodeServices& services_;
  Transmitter& transmitter_;
  const RecordStore& store_;
  RecordTransport& transport_;
  std::function<void(PullResult)> on_end_;
  HostId source_ = kUnknownHost;
  RecordQueryFrame query_;
  uint32_t frame_count_ = 0;  // Of the current query, as are the next two of the current page.
  int retry_count_ = 0;
  int timeout_count_ = 0;
  Timer timer_{services_.timers, [this] { HandleTimeout(); }};
};

}  // namespace coflow
