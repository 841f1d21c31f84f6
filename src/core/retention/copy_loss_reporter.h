// Tells the hosts that rely on this host's copies that one was found damaged. They respond as to a
// restart of this host, by offering every flow that they share with it.
#pragma once

#include <map>

#include "core/peer/peers.h"

namespace coflow {

class CopyLossReporter {
 public:
  CopyLossReporter(NodeServices& services, Transmitter& transmitter, Peers& peers)
      : services_(services), transmitter_(transmitter), peers_(peers) {}

  // The delay lets the losses of one scrubber tick share a frame.
  void ReportLoss(HostId host) {
    Report& report = reports_.try_emplace(host, *this, host).first->second;
    report.loss_count = ++loss_count_;
    report.retry.Start(host, 1ms, Urgency::kBackground);
  }
  void HandleAck(HostId peer, const CopyLossFrame& frame) {
    const auto found = reports_.find(peer);
    if (found != reports_.end() && found->second.loss_count == frame.loss_count)
      reports_.erase(found);
  }

  [[nodiscard]] size_t GetReportCount() const { return reports_.size(); }

 private:
  struct Report {
    Report(CopyLossReporter& reporter, HostId host)
        : retry(reporter.peers_, [&reporter, host] { reporter.SendReport(host); }) {}

    uint64_t loss_count = 0;
    Retry retry;
  };

  void SendReport(HostId host) {
    if (services_.options.membership->Contains(host)) {
      transmitter_.Post(host, CopyLossFrame{reports_.at(host).loss_count});
    } else {
      reports_.erase(host);
    }
  }

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  uint64_t loss_count_ = 0;
  std::map<HostId, Report> reports_;
};

}  // namespace coflow
