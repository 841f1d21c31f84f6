// Keeps a second copy of each flow whose sender is also its receiver, so that it survives the loss
// of that host.
//
// The replicator is an internal client. On the origin it sends the flow to a backup host as an
// ordinary coflow of two flows, a description and the bytes, and only then to the origin itself. On
// the backup host it reads that coflow and holds it as a dormant sender until the origin's release.
#pragma once

#include <absl/container/btree_set.h>

#include "core/context.h"
#include "core/peer/peers.h"

namespace coflow {

class Replicator {
 public:
  // Drivers must not use this id for a client.
  static constexpr ClientId kClientId = ~ClientId{0};
  // Owns the replicas. (uid_t)-1 is no user's id, so no job can read one.
  static constexpr uint32_t kOwnerUid = ~uint32_t{0};

  struct Callbacks {
    std::function<void(RequestHandle, ClientRequest)> submit;
    std::function<void(RequestHandle, SendRequest)> send;            // Without a backup.
    std::function<void(RequestHandle, SendRequest, BootId)> backup;  // See Sender::HandleBackup.
    // True if no new attempt can be acknowledged, so that it needs no second copy.
    std::function<bool(const CoflowSpec&)> is_closed;
  };

  Replicator(Context& context, Peers& peers, Callbacks callbacks)
      : context_(context), peers_(peers), callbacks_(std::move(callbacks)) {}

  void HandleSend(RequestHandle handle, SendRequest request);
  // True if another attempt of the flow is being copied.
  [[nodiscard]] bool HasOtherAttempt(CoflowKey key, FlowId flow_id, uint64_t checksum) const;
  void HandleInboundCoflow(const CoflowSpec& spec);
  void HandleReply(uint64_t request_id, NodeReply reply);
  // Returns true if it did anything.
  bool Poll();

 private:
  struct Transfer {
    Transfer(Replicator& owner, uint64_t id);

    RequestHandle handle;
    SendRequest request;
    CoflowSpec replica_spec;
    HostId backup_host = kUnknownHost;  // Set only on the origin.
    int attempt_count = 0;
    Timer timer;
  };

  Transfer& AddTransfer(uint64_t& id);
  void StartReplica(RequestHandle handle, SendRequest request, int attempt_count);
  void HandleTimeout(uint64_t id);
  void HandleOriginReply(uint64_t id, const NodeReply& reply);
  void HandleBackupReply(uint64_t id, const NodeReply& reply);

  Context& context_;
  Peers& peers_;
  Callbacks callbacks_;
  std::unordered_map<uint64_t, Transfer> transfers_;
  std::vector<std::pair<uint64_t, NodeReply>> replies_;
  // The key, flow id and checksum of each transfer that this host originates.
  absl::btree_multiset<std::array<uint64_t, 3>> attempts_;
  uint64_t next_id_ = 1;  // 0 marks requests whose replies are ignored.
};

}  // namespace coflow
