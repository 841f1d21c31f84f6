// A manifest lists the attempts that this host has stored for one coflow, at most one for each
// flow, and names the host that keeps the second copy of each. It is written to the facts in parts
// while the flows arrive, so that only the last part delays the completion.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/replication/fact_log.h"
#include "core/status/peer_monitor.h"

namespace coflow {

enum class FlowState : uint8_t {
  kStored,
  kMissing,  // The bytes were lost or damaged, and are requested from the holder.
  kLost,     // The holder lacks them too, or is lost. CopySearch asks all other hosts.
  kReleased,
};

constexpr bool IsValidTransition(FlowState from, FlowState to) {
  return from != FlowState::kReleased &&
         (from != FlowState::kStored || to == FlowState::kMissing || to == FlowState::kReleased);
}

// Where a stored flow's bytes are.
struct FlowLocation {
  static constexpr uint32_t kBlob = ~uint32_t{0};

  uint32_t record_index = kBlob;  // See FlowStorage.
  uint32_t offset = 0;
};

struct ManifestFlow {
  Attempt attempt;
  FlowLocation location;
  HostId holder = kUnknownHost;  // This host itself, while there is no second copy.
  FlowState state = FlowState::kStored;
};

class Manifest {
 public:
  // `holder_monitor` monitors the holder of each stored or missing flow, and must outlive the
  // manifest. The manifest of a recomputable coflow is not written, and its holders are only the
  // senders to be told the outcome.
  Manifest(FactLog& facts, PeerMonitor& holder_monitor, CoflowKey key, bool is_recomputable)
      : facts_(facts),
        holder_monitor_(holder_monitor),
        key_(key),
        is_recomputable_(is_recomputable),
        is_monitoring_(!is_recomputable) {}
  Manifest(const Manifest&) = delete;
  Manifest& operator=(const Manifest&) = delete;
  ~Manifest() { StopMonitoring(); }

  // The flows no longer need second copies.
  void StopMonitoring();
  void StartMonitoring();

  void Reserve(size_t flow_count);
  // The flow's id must be new.
  void AddFlow(const ManifestFlow& flow);
  // Only before any part is written, or after ResetParts. It disturbs the order.
  void RemoveFlow(FlowId flow_id);
  // Valid until a flow is added or removed.
  [[nodiscard]] const ManifestFlow* FindFlow(FlowId flow_id) const;
  [[nodiscard]] const std::vector<ManifestFlow>& GetFlows() const { return flows_; }
  [[nodiscard]] ManifestDigest GetDigest() const { return digest_; }
  [[nodiscard]] uint64_t GetTotalSize() const { return total_size_; }
  [[nodiscard]] size_t CountFlows(FlowState state) const {
    return state_counts_.at(static_cast<size_t>(state));
  }

  [[nodiscard]] size_t CountAbsentFlows() const {
    return CountFlows(FlowState::kMissing) + CountFlows(FlowState::kLost);
  }

  // `flow` is one of GetFlows. A release or a new holder reaches the facts at the next WriteParts.
  void SetFlowState(const ManifestFlow& flow, FlowState state);
  void SetLocation(const ManifestFlow& flow, FlowLocation location);
  void SetHolder(const ManifestFlow& flow, HostId holder);

  // Writes a slice of the parts that are changed or full, and with `includes_last_part` also the
  // incomplete one. Returns true if none is left.
  bool WriteParts(bool includes_last_part);
  // WriteParts then starts from the first flow. The released flows come first, in their order, so
  // each of them is in some written part at every step of that.
  void ResetParts();
  void RemoveAbsentFlows();  // Calls ResetParts.
  // Fills an empty manifest with the released flows of all written parts, whatever their digest,
  // and then with the other flows of `stored`.
  void ReadReleasedFlows(const Manifest& stored);
  // Adds the flows of a slice of the written parts, located by `stored`, until there are
  // `flow_count`. Returns true if no more can be added.
  bool ReadParts(size_t flow_count, const Manifest& stored);

 private:
  ManifestFlow& GetMutableFlow(const ManifestFlow& flow) {
    return flows_.at(&flow - flows_.data());
  }
  [[nodiscard]] bool IsMonitored(const ManifestFlow& flow) const {
    return is_monitoring_ && flow.state != FlowState::kReleased && flow.state != FlowState::kLost;
  }
  void NoteChange(const ManifestFlow& flow);
  void WritePart(size_t part_index);

  FactLog& facts_;
  PeerMonitor& holder_monitor_;
  CoflowKey key_;
  bool is_recomputable_;
  bool is_monitoring_;
  std::vector<ManifestFlow> flows_;
  // Positions in `flows_`. Empty in a small manifest, which is searched instead.
  absl::flat_hash_map<FlowId, uint32_t> positions_;
  std::vector<uint32_t> part_ends_;  // In `flows_`, for each written part.
  absl::btree_set<uint32_t> changed_parts_;
  ManifestDigest digest_;
  uint64_t total_size_ = 0;
  std::array<uint32_t, 4> state_counts_{};
};

}  // namespace coflow
