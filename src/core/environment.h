// The outputs of the protocol core. Implementations only record or enqueue: they must not call back
// into the Node.
#pragma once

#include "base/payload_read.h"
#include "base/requests.h"
#include "base/spec.h"

namespace coflow {

struct OutcomeRecord;

struct DatagramHeader {
  HostId peer = kUnknownHost;
  uint8_t queue = 0;  // 0 to 7; see kQueueCount.
  bool has_payload = false;
  // Send to the source address of the datagram being handled, not to the peer's known address.
  bool to_source_address = false;
  bool to_configured_address = false;  // Even if another one has been adopted.
  uint8_t port_index = 0;              // Of the source port; see kSourcePortCount.
  // The datagram may share a segmentation offload call with its neighbours.
  bool may_be_segmented = true;
};

// What the envelope of a received datagram has authenticated.
struct DatagramOrigin {
  HostId peer = kUnknownHost;
  BootId boot_id = 0;
  uint64_t sequence = 0;  // Increases with each datagram that the incarnation sends to this host.
  // Above 1 if the driver has merged consecutive datagrams; see net/reply_merger.h.
  uint32_t datagram_count = 1;
};

class Environment {
 public:
  virtual ~Environment() = default;

  // Returns space for the plaintext of one datagram, of at least mtu - kIpUdpBytes -
  // kEnvelopeBytes. It is valid until the next call of either datagram method.
  virtual MutableBytes ReserveDatagram() = 0;
  // Sends the first `size` reserved bytes. Consecutive data datagrams of a flow have equal sizes,
  // except the last, so that they can share one segmentation offload call.
  virtual void CommitDatagram(const DatagramHeader& header, size_t size) = 0;
  // A datagram for `peer` will probably follow, so the driver can prefetch its state.
  virtual void PrefetchPeer(HostId /*peer*/) const {}
  // Whether the driver still holds datagrams of `queue` back. The kernel's queues do not count.
  [[nodiscard]] virtual bool HasQueuedDatagrams(uint8_t /*queue*/) const { return false; }
  // The datagram being handled answered a challenge: its source address is the peer's address.
  virtual void AdoptSourceAddress(HostId peer) = 0;
  // Whether the datagram being handled came from the address that the cluster file has for `peer`.
  [[nodiscard]] virtual bool IsFromConfiguredAddress(HostId /*peer*/) const { return true; }
  // `peer` does not respond, so its name may have a new address. Called for each further Ping.
  // Returns true if its datagrams go to an adopted address that is not the configured one.
  virtual bool RefreshAddress(HostId /*peer*/) { return false; }
  // `peer` has answered a challenge that went to its configured address.
  virtual void RestoreConfiguredAddress(HostId /*peer*/) {}

  // The directory has this "host:port" for `peer`, which is not in the cluster file.
  virtual void SetPeerAddress(HostId /*peer*/, std::string_view /*address*/) {}
  // This joiner must give up its id to the joiner at `address`, or to a host of the cluster file if
  // that is empty. The driver must replace the node.
  virtual void ReportIdConflict(std::string_view /*address*/) {}

  virtual void SendReply(RequestHandle handle, NodeReply reply) = 0;

  // Loads bytes of a payload that is on disk, and calls Node::Poll after completing `read`. The
  // core never reads such a payload itself. The default suits a driver that has no real disk.
  virtual void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) {
    read->Execute();
    read->Complete();
  }

  // The store has lost or cannot read state that the node must not run without; the caller must not
  // act on that state. From the Node's constructor, it fails the start. Later, the host counts as
  // lost until it restarts.
  virtual void ReportDiskFailure(const Error& cause) { LogWarning(cause.message); }
  // The disk does not respond to reads. The host counts as lost until a call without a `cause`.
  virtual void SetReadFailure(const std::optional<Error>& /*cause*/) {}

  // Called at the lead, once for each gather and stored coflow, when its final status is decided.
  virtual void RecordOutcome(const OutcomeRecord& /*record*/) {}
  // An operating problem that an operator should see. Rare; never once per datagram.
  virtual void LogWarning(std::string_view /*message*/) {}
};

}  // namespace coflow
