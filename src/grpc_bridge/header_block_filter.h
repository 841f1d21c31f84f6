// Changes the HPACK header blocks in one direction of an HTTP/2 connection, before the HTTP/2
// library reads them. It leaves validation to that library.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace coflow {

// RFC 7541, section 5.2. The views point into the header block.
struct HpackString {
  std::string_view bytes;
  bool is_huffman = false;
  std::string_view encoding;  // With the size that precedes `bytes`.
};

// Visits each field that is not only an index. `name` is empty if it is an index.
void VisitHpackLiterals(std::string_view block,
                        absl::FunctionRef<void(HpackString name, HpackString value)> visit);

class HeaderBlockFilter {
 public:
  // The first `preface_size` bytes pass unchanged.
  explicit HeaderBlockFilter(size_t preface_size) : unfiltered_size_(preface_size) {}
  virtual ~HeaderBlockFilter() = default;

  // Appends `input` to `output`, but holds an incomplete frame header or header block back. Returns
  // false if a header block exceeds 16 MiB.
  [[nodiscard]] bool FilterBytes(std::string_view input, std::string& output);

 private:
  static constexpr size_t kFrameHeaderBytes = 9;

  // A block that keeps its size keeps its frames. A shorter one becomes one frame.
  virtual void RewriteBlock(std::string& block) = 0;
  // Called when `held_bytes_` has `required_size_`.
  void ParseFrame(std::string& output);
  void FilterHeaderBlock();

  size_t unfiltered_size_;  // This many further bytes pass unchanged.
  std::string held_bytes_;
  size_t frame_offset_ = 0;  // Of the last frame in `held_bytes_`.
  size_t required_size_ = kFrameHeaderBytes;
  // The offset and size of each part of the header block in `held_bytes_`.
  std::vector<std::pair<size_t, size_t>> fragments_;
};

}  // namespace coflow
