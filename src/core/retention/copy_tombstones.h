// A holder frees its copies before their release is committed if the witnesses cannot write,
// because they may need that space. Until the receiver no longer needs it, a tombstone then records
// the release, so that a receiver that has lost its own record does not report lost data. A
// draining host hands the tombstones of a silent receiver over to another host.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/peer/peers.h"
#include "core/replication/log_writer.h"

namespace coflow {

class CopyTombstones {
 public:
  CopyTombstones(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log)
      : services_(services), transmitter_(transmitter), peers_(peers), log_(log) {}

  // Logs nothing, and so serves the replay. Returns false if the tombstone exists.
  bool InsertTombstone(const CopyTombstoneRecord& record, uint64_t group_key);
  // Call before the copy's group, which has `group_key`, is dropped. Even on a full disk, the
  // tombstone is then durable no later than that drop.
  void LogTombstone(const CopyTombstoneRecord& record, uint64_t group_key);
  void HandleAck(HostId peer, const CopyTombstonesFrame& frame);
  // `frame` names a receiver.
  void HandleHandover(HostId peer, const CopyTombstonesFrame& frame);
  void SetDraining(bool is_draining) { is_draining_ = is_draining; }

  [[nodiscard]] bool HasTombstones(HostId receiver) const { return receivers_.contains(receiver); }
  // Counts only the coflows of receivers that are in the cluster file.
  [[nodiscard]] size_t CountCoflows() const;

 private:
  struct ReceiverTombstones {
    absl::btree_map<CoflowKey, absl::btree_set<uint64_t>> group_keys;  // Never empty.
    CoflowKey next_key = 0;                                            // To be reported.
  };

  void DropGroups(const absl::btree_set<uint64_t>& group_keys);
  void SendReports();
  // The receiver, or a host that may take its tombstones over.
  HostId ChooseDestination(HostId receiver);
  void SendSlice(HostId receiver, ReceiverTombstones& tombstones);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter& log_;
  bool is_draining_ = false;
  std::map<HostId, ReceiverTombstones> receivers_;
  Timer timer_{services_.timers, [this] { SendReports(); }};
};

}  // namespace coflow
