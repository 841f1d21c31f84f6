// The exemptions of the `many-disks` campaign. A violation is exempt only if a disk loss has
// removed the last replica of a flow, a fact or an erasure that would have prevented it.
#pragma once

#include <set>

#include "harness/history.h"
#include "harness/run_summary.h"
#include "sim/cluster.h"
#include "wire/records.h"

namespace coflow {

class DiskLossExemptions final : public EventSink {
 public:
  explicit DiskLossExemptions(SimulatedCluster& cluster) : cluster_(cluster) {}

  void Record(const Event& event) override;
  void RemoveExemptViolations(Violations& violations) const;

 private:
  enum class EvidenceKind : uint8_t { kStatus, kManifest, kFlow, kRelease };
  struct Evidence {
    uint64_t key = 0;
    EvidenceKind kind = EvidenceKind::kStatus;
    HostId receiver = kUnknownHost;  // Not set for kStatus.
    uint64_t value = 0;              // Tells apart those of one kind.

    bool operator<(const Evidence& other) const {
      return std::tie(key, kind, receiver, value) <
             std::tie(other.key, other.kind, other.receiver, other.value);
    }
  };
  struct DiskLoss {
    HostId host = 0;
    std::vector<MemoryFileSystem::Snapshot> disks;  // Of all hosts, just before the loss.
    MemoryFileSystem::Snapshot restored_disk;       // Null for an empty disk.
  };

  using OwnedFactId = std::pair<HostId, FactId>;
  using FactVersions = std::set<std::pair<OwnedFactId, FactVersion>>;
  struct Replicas {
    std::map<OwnedFactId, std::pair<FactVersion, PayloadRef>> facts;
    std::map<HostId, ReplicaRecord> records;
    std::set<Evidence> flows;
  };

  [[nodiscard]] Replicas ReadReplicas(HostId host, const MemoryFileSystem::Snapshot& disk) const;
  // `known_facts` are the facts whose erasure counts as evidence.
  [[nodiscard]] std::set<Evidence> ReadEvidence(HostId host, const MemoryFileSystem::Snapshot& disk,
                                                const FactVersions& known_facts) const;
  [[nodiscard]] std::set<Evidence> FindLostEvidence() const;

  SimulatedCluster& cluster_;
  std::map<CoflowIndex, uint64_t> keys_;
  std::vector<DiskLoss> losses_;
};

}  // namespace coflow
