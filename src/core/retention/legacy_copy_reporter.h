// Tells receivers what this host's copies from releases up to 0.3.0 record: a success, and the
// digest of the manifest. Those releases kept neither at witnesses. See LegacyCopyCollector.
#pragma once

#include "core/retention/copy_store.h"

namespace coflow {

class LegacyCopyReporter {
 public:
  LegacyCopyReporter(NodeServices& services, Transmitter& transmitter, CopyStore& copies)
      : services_(services),
        transmitter_(transmitter),
        copies_(copies),
        timer_(services.timers, [this] { SendSlice(); }) {}

  // For the replay of the log.
  void Restore(const legacy::CopyRecord& record, const Attempt& attempt);
  void HandleAck(HostId receiver, const LegacyCopiesFrame& frame) {
    reports_.erase({ComputeKey(frame.spec), receiver, frame.other_receiver ? kDenial : kSuccess});
  }
  // Tells a host that claims to be the receiver of a flow if another host has stored that flow.
  void HandleOffer(HostId peer, CoflowKey key, const CopyOfferFrame& frame);
  // Whether a receiver may not know the coflow yet, so that it must not be asked about the copies.
  [[nodiscard]] bool IsReporting(CoflowKey key) const;

 private:
  enum ReportKind : uint8_t { kSuccess, kDenial };
  using Id = std::tuple<CoflowKey, HostId, int>;  // With the destination and the ReportKind.

  void SendSlice();

  NodeServices& services_;
  Transmitter& transmitter_;
  CopyStore& copies_;
  std::map<Id, LegacyCopiesFrame> reports_;
  absl::btree_map<std::pair<CoflowKey, FlowId>, HostId> receivers_;
  Id next_id_;
  size_t next_index_ = 0;  // In the attempts of that report.
  Timer timer_;
};

}  // namespace coflow
