#pragma once

#include <memory>

#include "ipc/descriptor.h"
#include "wire/stamp.h"

namespace coflow {

// Appends "monotonic_ns,kind,key,value,destination" lines through a shared mapping, so that a line
// costs no system call and survives SIGKILL. The file ends in NUL bytes while the daemon runs.
class StampLogWriter {
 public:
  // Continues an existing file.
  static Result<std::unique_ptr<StampLogWriter>> Open(const std::filesystem::path& path);
  StampLogWriter(ipc::Descriptor file, uint64_t size) : file_(std::move(file)), size_(size) {}
  StampLogWriter(const StampLogWriter&) = delete;
  StampLogWriter& operator=(const StampLogWriter&) = delete;
  ~StampLogWriter();

  Result<> Append(Time now, const Stamp& stamp);

 private:
  Result<> MapWindow();

  ipc::Descriptor file_;
  uint64_t size_;  // Of the lines.
  char* window_ = nullptr;
  uint64_t window_offset_ = 0;
};

}  // namespace coflow
