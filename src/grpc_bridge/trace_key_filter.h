// gRPC hides the metadata grpc-trace-bin and grpc-tags-bin from a server's application. So the
// bridge replaces these keys with aliases before gRPC reads them.
#pragma once

#include "grpc_bridge/header_block_filter.h"

namespace coflow {

// Returns the key whose alias is `key`, or else `key`.
std::string_view RestoreTraceKey(std::string_view key);

// Filters the bytes that the client of one HTTP/2 connection sends.
class TraceKeyFilter final : public HeaderBlockFilter {
 public:
  TraceKeyFilter() : HeaderBlockFilter(kPrefaceBytes) {}

 private:
  static constexpr size_t kPrefaceBytes = 24;

  void RewriteBlock(std::string& block) override;
};

}  // namespace coflow
