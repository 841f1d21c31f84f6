// The memory or file from which a simulated job sends a flow, and which it can change at any time.
#pragma once

#include "harness/content.h"

namespace coflow {

enum class SourceChange : uint8_t { kOverwrite, kTruncate };

class JobSource final : public Payload {
 public:
  JobSource(const FlowContent& content, bool is_file)
      : content_(content), is_file_(is_file), bytes_(content.MakePayload(is_file)) {}

  // Only a file can be truncated, so memory is overwritten instead.
  void Change(SourceChange change) {
    const bool is_truncated = change == SourceChange::kTruncate && is_file_;
    bytes_ = is_truncated ? FlowContent{content_.phase, content_.size / 2}.MakePayload()
                          : FlowContent{content_.phase + 1, content_.size}.MakePayload();
  }

  [[nodiscard]] uint64_t GetSize() const override { return content_.size; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return bytes_->Read(offset, destination);
  }
  [[nodiscard]] Bytes GetResidentBytes() const override {
    return is_file_ ? Bytes() : bytes_->GetResidentBytes();
  }
  [[nodiscard]] bool IsOnDisk() const override { return is_file_; }

 private:
  FlowContent content_;
  bool is_file_;
  PayloadRef bytes_;
};

}  // namespace coflow
