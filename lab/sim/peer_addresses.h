// The machines to which a simulated node sends, as UdpLink keeps them. An address is the index of a
// machine.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "core/node.h"

namespace coflow {

inline std::string FormatMachineAddress(size_t index) { return std::to_string(index) + ":7400"; }

class PeerAddresses {
 public:
  // The hosts below `listed_count` are in the node's cluster file, at the machines of their ids.
  explicit PeerAddresses(size_t listed_count = 0) : listed_count_(listed_count) {}

  // Call before each datagram is handled.
  void SetSource(size_t index) { source_index_ = index; }
  // Absent if the peer has no such address.
  std::optional<size_t> FindDestination(const DatagramHeader& header) {
    const Entry& entry = GetEntry(header.peer);
    return header.to_source_address       ? source_index_
           : header.to_configured_address ? entry.configured
                                          : entry.current;
  }

  // See Environment.
  void AdoptSourceAddress(HostId peer) { GetEntry(peer).current = source_index_; }
  bool RefreshAddress(HostId peer) {
    const Entry& entry = GetEntry(peer);
    return entry.configured && entry.configured != entry.current;
  }
  void RestoreConfiguredAddress(HostId peer) {
    Entry& entry = GetEntry(peer);
    if (entry.configured) entry.current = entry.configured;
  }
  void SetPeerAddress(HostId peer, std::string_view address) {
    const size_t index = std::stoul(std::string(address));
    auto& [configured, current] = entries_[peer];
    if (!current || (configured && configured != index)) current = index;
    configured = index;
  }

 private:
  struct Entry {
    std::optional<size_t> configured;
    std::optional<size_t> current;
  };

  Entry& GetEntry(HostId peer) {
    Entry& entry = entries_[peer];
    if (!entry.configured && peer < listed_count_) entry = {peer, peer};
    return entry;
  }

  size_t listed_count_;
  size_t source_index_ = 0;
  absl::flat_hash_map<HostId, Entry> entries_;
};

}  // namespace coflow
