#include "grpc_bridge/trace_key_filter.h"

#include <algorithm>
#include <array>

namespace coflow {
namespace {

// An alias is a permutation of its key, so it has the same size with and without Huffman coding.
// No frame changes its size, and the HPACK tables of both ends evict the same entries.
struct TraceKey {
  std::string_view key;
  std::string_view alias;
  std::string_view huffman_key;
  std::string_view huffman_alias;
};

constexpr std::array kTraceKeys{
    TraceKey{"grpc-trace-bin", "grpc-ecart-bin", "\x9a\xca\xc8\xb2\x6c\x19\x0a\xb4\x66\xab",
             "\x9a\xca\xc8\xb1\x48\x3b\x12\xb4\x66\xab"},
    TraceKey{"grpc-tags-bin", "grpc-sgat-bin", "\x9a\xca\xc8\xb2\x47\x32\x16\x8c\xd5\x7f",
             "\x9a\xca\xc8\xb2\x26\x1a\x56\x8c\xd5\x7f"}};

}  // namespace

std::string_view RestoreTraceKey(std::string_view key) {
  for (const TraceKey& entry : kTraceKeys) {
    if (key == entry.alias) return entry.key;
  }
  return key;
}

// Every reference to a trace key is to an entry that a literal has created.
void TraceKeyFilter::RewriteBlock(std::string& block) {
  VisitHpackLiterals(block, [&](HpackString name, HpackString /*value*/) {
    for (const TraceKey& entry : kTraceKeys) {
      if (name.bytes != (name.is_huffman ? entry.huffman_key : entry.key)) continue;
      std::ranges::copy(name.is_huffman ? entry.huffman_alias : entry.alias,
                        block.begin() + (name.bytes.data() - block.data()));
    }
  });
}

}  // namespace coflow
