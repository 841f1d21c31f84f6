// Splits records into frames, and puts them together again.
#pragma once

#include <list>

#include "core/directory/record_store.h"
#include "core/directory/renewal_table.h"
#include "core/peer/peers.h"

namespace coflow {

// The defaults are those of a push.
struct RecordOptions {
  uint32_t request_id = 0;
  // Otherwise the datagrams fit the smallest MTU, as they must unless their loss is noticed.
  bool may_fill_datagrams = false;
  bool includes_lost_bytes = false;  // Those of a suspected record.
};

class RecordTransport {
 public:
  struct SentSize {
    size_t frame_count = 0;
    size_t byte_count = 0;
  };

  RecordTransport(NodeServices& services, Transmitter& transmitter, Peers& peers)
      : services_(services), transmitter_(transmitter), peers_(peers) {}

  // Sends nothing to a host that has since been downgraded to release 0.6.0.
  template <typename Message>
  void PostFrame(HostId peer, const Message& frame) {
    if (peers_.GetBootId(peer) != 0 && !peers_.HasCapability(peer, Capability::kDirectory)) return;
    ++services_.metrics.directory_frames_sent;
    transmitter_.Post(peer, frame);
  }
  // Adds what it sends to `sent`.
  void PostRecord(HostId peer, HostId host, const StoredRecord& record, SentSize& sent,
                  const RecordOptions& options = {});
  void PostRenewals(HostId peer, HostId host, const RenewalTable::Entry& entry, SentSize& sent,
                    const RecordOptions& options);
  // Returns the record's bytes once all of its parts have arrived, from any peers.
  std::optional<std::vector<std::byte>> AssembleRecord(const RecordFrame& frame);

 private:
  struct PartialRecord {
    HostId host = kUnknownHost;
    RecordVersion version;
    std::vector<std::byte> bytes;
    uint64_t missing_parts = 0;  // One bit for each.
  };

  void PostParts(HostId peer, RecordFrame frame, Bytes bytes, SentSize& sent,
                 const RecordOptions& options);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  std::list<PartialRecord> partial_records_;  // Newest first.
};

}  // namespace coflow
