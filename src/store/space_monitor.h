// Keeps flows from taking the last free space of the file system. The votes and facts that a start
// and a release need can then still be written, and only a release frees the flows' space.
#pragma once

#include "store/executor.h"
#include "store/file_system.h"

namespace coflow {

class SpaceMonitor {
 public:
  struct Usage {
    uint64_t stored_bytes = 0;     // What releases can free.
    uint64_t unwritten_bytes = 0;  // Appended, and possibly not yet allocated.
  };

  // Blocking. `on_space` runs after each check that finds room for flows.
  SpaceMonitor(std::shared_ptr<FileSystem> file_system, Executor& executor, Duration poll_interval,
               std::function<Usage()> get_usage, std::function<void()> on_space);

  // Call it before a write of `byte_count` bytes that may allocate space.
  void NoteWrite(uint64_t byte_count);
  void StartCheck();

  [[nodiscard]] bool IsLow() const { return headroom_bytes_ > 0 && written_bytes_ >= flow_bytes_; }
  // As in Store.
  [[nodiscard]] bool HasRepairSpace(uint64_t byte_count) const;
  [[nodiscard]] uint64_t GetRepairSpace() const;
  // As of the last check.
  [[nodiscard]] uint64_t GetAvailableBytes() const { return available_bytes_; }
  // Set while IsLow.
  [[nodiscard]] std::optional<Error> GetError() const;

 private:
  void ApplySample(uint64_t available_bytes);

  std::shared_ptr<FileSystem> file_system_;
  Executor& executor_;
  Duration poll_interval_;
  std::function<Usage()> get_usage_;
  std::function<void()> on_space_;
  uint64_t available_bytes_ = 0;
  uint64_t headroom_bytes_ = 0;
  uint64_t flow_bytes_ = 0;     // The free space beyond the headroom, at the last sample.
  uint64_t written_bytes_ = 0;  // Since that sample.
  bool is_checking_ = false;
  bool is_poll_scheduled_ = false;
};

}  // namespace coflow
