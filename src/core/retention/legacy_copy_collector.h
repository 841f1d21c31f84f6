// Takes over what the holders' copies from releases up to 0.3.0 record; see LegacyCopyReporter. A
// sealed manifest gets its success. A host that lost its disk before it had converted it also gets
// its manifests, once the reported attempts have their digests.
#pragma once

#include "core/retention/conversion_record.h"
#include "core/retention/inventory.h"

namespace coflow {

class LegacyCopyCollector {
 public:
  // `load_holdings` must create the holdings of the facts that are new.
  LegacyCopyCollector(NodeServices& services, Transmitter& transmitter, FactLog& facts,
                      PeerMonitor& holder_monitor, Inventory& inventory,
                      std::function<void()> load_holdings)
      : services_(services),
        transmitter_(transmitter),
        facts_(facts),
        holder_monitor_(holder_monitor),
        inventory_(inventory),
        load_holdings_(std::move(load_holdings)),
        timer_(services.timers, [this] { WriteManifests(); }) {}

  void HandleReport(HostId holder, const LegacyCopiesFrame& frame);

 private:
  struct Collection {
    CoflowSpec spec;
    Outcome outcome;
    std::optional<ManifestDigest> expected_digest;
    ManifestDigest digest;
    std::map<FlowId, ManifestEntry> entries;
  };

  ConversionRecord& GetRecord() { return record_ ? *record_ : record_.emplace(facts_); }
  // Whether the absence of a holding can be due to a lost disk, and not to a release.
  bool MayCollect(CoflowKey key);
  void WriteManifests();

  NodeServices& services_;
  Transmitter& transmitter_;
  FactLog& facts_;
  PeerMonitor& holder_monitor_;
  Inventory& inventory_;
  std::function<void()> load_holdings_;
  std::optional<ConversionRecord> record_;
  std::map<CoflowKey, Collection> collections_;
  absl::btree_set<std::pair<CoflowKey, HostId>> acknowledged_ids_;  // Once a commit has ended.
  Timer timer_;
};

}  // namespace coflow
