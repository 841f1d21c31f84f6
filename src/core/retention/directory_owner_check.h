// Finds out whether a data directory of a release up to 0.3.0, which does not name its host, is
// another host's. The holders know, because each of their copies names the flow's receiver.
#pragma once

#include "core/retention/inventory.h"

namespace coflow {

class DirectoryOwnerCheck {
 public:
  DirectoryOwnerCheck(NodeServices& services, Inventory& inventory,
                      std::function<void()> on_reads_resumed)
      : services_(services),
        inventory_(inventory),
        on_reads_resumed_(std::move(on_reads_resumed)),
        timer_(services.timers, [this] { ResumeReads(); }) {}

  // For the replay of the log: such a release has received flows of this coflow.
  void AddCoflow(CoflowKey key, std::optional<ManifestDigest> digest) { digests_[key] = digest; }
  // Reads of those coflows then wait for a holder's report, or for the timeout.
  void DeferReads() { defers_reads_ = true; }
  // Call once the inventory is recovered, when the holders are offered the flows. Their retention
  // then starts after the timeout.
  void StartTimeout();
  void HandleReport(HostId holder, const LegacyCopiesFrame& frame);
  [[nodiscard]] bool DefersReads() const { return defers_reads_; }
  [[nodiscard]] bool DefersRead(CoflowKey key) const {
    return defers_reads_ && digests_.contains(key);
  }

 private:
  void ResumeReads();

  NodeServices& services_;
  Inventory& inventory_;
  std::function<void()> on_reads_resumed_;
  std::map<CoflowKey, std::optional<ManifestDigest>> digests_;
  bool defers_reads_ = false;
  Timer timer_;
};

}  // namespace coflow
