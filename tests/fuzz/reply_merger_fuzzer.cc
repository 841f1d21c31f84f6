// The input is a list of datagrams, each after its peer and its size in units of four bytes. The
// merger passes each sequence number on once, and verifies only a reply that ends its plaintext.
#include <array>
#include <cstdlib>

#include "net/reply_merger.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace coflow;
  std::array<uint64_t, 256> added_counts{};
  std::array<uint64_t, 256> passed_counts{};
  const auto check = [&](const ReceivedDatagram& datagram) {
    if (datagram.sequence != passed_counts[datagram.peer]) std::abort();
    passed_counts[datagram.peer] += datagram.datagram_count;
    if (datagram.verified_reply == nullptr) return;
    if ((*datagram.verified_reply)->GetResidentBytes().end() != datagram.plaintext.end())
      std::abort();
  };
  ReplyMerger merger;
  for (Bytes rest = std::as_bytes(std::span(data, size)); rest.size() >= 2;) {
    const auto peer = std::to_integer<HostId>(rest[0]);
    const Bytes plaintext =
        rest.subspan(2, std::min(4 * std::to_integer<size_t>(rest[1]), rest.size() - 2));
    rest = rest.subspan(2 + plaintext.size());
    merger.AddDatagram({.peer = peer, .sequence = added_counts[peer]++, .plaintext = plaintext},
                       check);
  }
  merger.Flush(check);
  if (passed_counts != added_counts) std::abort();
  return 0;
}
