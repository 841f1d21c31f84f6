// Tells the hosts that rely on this host's copies that one was found damaged, or was erased as an
// orphan. They respond as to a restart of this host, by offering every flow that they share with
// it.
#pragma once

#include <algorithm>
#include <map>

#include "core/peer/peers.h"

namespace coflow {

class CopyLossReporter {
 public:
  CopyLossReporter(NodeServices& services, Transmitter& transmitter, Peers& peers)
      : services_(services), transmitter_(transmitter), peers_(peers) {}

  // The delay lets the losses of one scrubber tick share a frame.
  void ReportLoss(HostId host) { StartReport(host).needs_repair = true; }
  // The same, for a copy that this host no longer has to keep.
  void ReportErasure(HostId host) { StartReport(host); }
  void HandleMembership() {
    for (auto& [host, report] : reports_) UpdateRetry(host, report);
  }
  void HandleAck(HostId peer, const CopyLossFrame& frame) {
    const auto found = reports_.find(peer);
    if (found != reports_.end() && found->second.loss_count == frame.loss_count)
      reports_.erase(found);
  }

  [[nodiscard]] size_t GetReportCount() const {
    return std::ranges::count_if(reports_, [&](const auto& entry) {
      return services_.options.membership->Contains(entry.first) &&
             (entry.second.needs_repair || !peers_.IsUnreachable(entry.first));
    });
  }

 private:
  struct Report {
    Report(CopyLossReporter& reporter, HostId host)
        : retry(reporter.peers_, [&reporter, host] { reporter.SendReport(host); }) {}

    uint64_t loss_count = 0;
    bool needs_repair = false;
    Retry retry;
  };

  Report& StartReport(HostId host) {
    Report& report = reports_.try_emplace(host, *this, host).first->second;
    report.loss_count = ++loss_count_;
    UpdateRetry(host, report);
    return report;
  }
  void SendReport(HostId host) {
    transmitter_.Post(host, CopyLossFrame{reports_.at(host).loss_count});
  }
  // A report is suspended while its host is not in the cluster file.
  void UpdateRetry(HostId host, Report& report) const {
    if (services_.options.membership->Contains(host)) {
      report.retry.Start(host, 1ms, Urgency::kBackground);
    } else {
      report.retry.Stop();
    }
  }

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  uint64_t loss_count_ = 0;
  std::map<HostId, Report> reports_;
};

}  // namespace coflow
