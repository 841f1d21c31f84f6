// nghttp2 fails a connection at a header value of over 64 KiB, and a status of 64 KiB can have
// three times that on the wire. So the bridge replaces large values with placeholders before
// nghttp2 reads them.
#pragma once

#include "grpc_bridge/header_block_filter.h"

namespace coflow {

// Filters the bytes that the server of one HTTP/2 connection sends.
class LargeValueFilter final : public HeaderBlockFilter {
 public:
  LargeValueFilter() : HeaderBlockFilter(0) {}

  // Returns the value whose placeholder is `value`, or else `value`.
  [[nodiscard]] std::string_view RestoreValue(std::string_view value) const;
  // Call it once the output so far has been parsed.
  void ClearValues() { values_.clear(); }

 private:
  void RewriteBlock(std::string& block) override;

  std::vector<std::string> values_;
};

}  // namespace coflow
