// gRPC hides the metadata grpc-trace-bin and grpc-tags-bin from a server's application. So the
// bridge replaces these keys with aliases before gRPC reads them.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace coflow {

// Returns the key whose alias is `key`, or else `key`.
std::string_view RestoreTraceKey(std::string_view key);

// Filters the bytes that the client of one HTTP/2 connection sends. It leaves validation to gRPC.
class TraceKeyFilter {
 public:
  // Appends `input` to `output`, but holds an incomplete frame header or header block back. Returns
  // false if a header block exceeds 16 MiB.
  [[nodiscard]] bool FilterBytes(std::string_view input, std::string& output);

 private:
  static constexpr size_t kPrefaceBytes = 24;
  static constexpr size_t kFrameHeaderBytes = 9;

  // Called when `held_bytes_` has `required_size_`.
  void ParseFrame(std::string& output);
  void FilterHeaderBlock();

  size_t unfiltered_size_ = kPrefaceBytes;  // This many further bytes pass unchanged.
  std::string held_bytes_;
  size_t frame_offset_ = 0;  // Of the last frame in `held_bytes_`.
  size_t required_size_ = kFrameHeaderBytes;
  // The offset and size of each part of the header block in `held_bytes_`.
  std::vector<std::pair<size_t, size_t>> fragments_;
};

}  // namespace coflow
