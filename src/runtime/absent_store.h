#pragma once

#include "store/disk_store.h"

namespace coflow {

// The store of a node without a data directory. Nothing ever becomes durable.
class AbsentStore final : public DiskStore {
  struct Blob final : BlobWriter {
    void Append(PayloadRef /*chunk*/) override {}
    [[nodiscard]] BlobState GetState() const override { return {}; }
  };
  void Replay(const RecordVisitor& /*visitor*/) override {}
  PayloadRef Append(Group, Bytes, PayloadRef payload) override {
    ++sequence_;
    return payload;
  }
  void Drop(Group) override {}
  void RequestSync() override {}
  LogSequence GetAppendedSequence() const override { return sequence_; }
  LogSequence GetDurableSequence() const override { return 0; }
  std::unique_ptr<BlobWriter> OpenBlob(Group, uint64_t, uint64_t, uint64_t) override {
    return std::make_unique<Blob>();
  }
  PayloadRef GetBlob(Group, uint64_t, uint64_t) override { return nullptr; }
  uint64_t GetBlobVersion() const override { return 0; }
  std::optional<Error> GetWriteError() const override {
    return Error{ErrorCode::kInvalidArgument, "this node has no data_directory"};
  }
  uint64_t GetUnsyncedBytes() const override { return 0; }
  StoreMetrics GetMetrics() const override { return {}; }
  Duration GetStallTime() const override { return {}; }
  LogSequence sequence_ = 0;
};

}  // namespace coflow
