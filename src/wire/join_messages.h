// The exchange by which a host without a cluster file gets an id; see docs/directory.md.
//
// The request's envelope has kUnknownHost as its source and as its destination, and the response's
// as its destination. Each message is the whole plaintext. A seed that cannot authenticate a
// request responds with an empty plaintext.
#pragma once

#include "base/codec.h"
#include "base/options.h"

namespace coflow {

struct JoinRequest {
  uint64_t nonce = 0;
  bool needs_id = false;
  std::string address;  // That the joiner will publish. Empty: the datagram's source address.
  bool is_bound_to_all_addresses = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{nonce});
    SerializeFlags(codec, needs_id, is_bound_to_all_addresses);
    codec(address);
  }
};

struct JoinResponse {
  uint64_t nonce = 0;
  HostId offered_id = kUnknownHost;  // That if none is needed or free.
  std::string source_address;        // At which other hosts reach the request's socket.
  std::string settings;              // See FormatJoinerSettings.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{nonce}, offered_id, source_address, settings);
    codec.Require(offered_id >= kFirstJoinerId);
  }
};

template <typename Message>
std::optional<Message> DecodeJoinMessage(Bytes plaintext) {
  Message message;
  Decoder decoder(plaintext);
  decoder(message);
  return decoder.IsValid() ? std::optional(std::move(message)) : std::nullopt;
}

// The ids that are tried for a joiner, for `attempt` from 0 on. A host that restarts at its address
// therefore gets its id again.
inline HostId ComputeJoinerId(std::string_view address, uint64_t attempt) {
  const std::array fields{ComputeChecksum(std::as_bytes(std::span(address))), attempt};
  return static_cast<HostId>(kFirstJoinerId + ComputeChecksum(std::as_bytes(std::span(fields))) %
                                                  (kUnknownHost - kFirstJoinerId));
}

}  // namespace coflow
