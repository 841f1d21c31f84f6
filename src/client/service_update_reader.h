// The text form of shard ids and of a ServiceUpdate, for `coflow serve` and `coflow-grpc`.
#pragma once

#include <filesystem>

#include "coflow/gather.h"
#include "ipc/descriptor.h"

namespace coflow {

// Parses decimal ids and inclusive ranges, such as "0-3,7". An empty text has no ids. `name` is for
// errors.
Result<std::vector<uint64_t>> ParseShardIds(std::string_view name, std::string_view text);
// Parses any of "shard_ids=0-3,7 version=v2 weight=5", separated by spaces.
Result<ServiceUpdate> ParseServiceUpdate(std::string_view line);

// Reads one update from each line of a file, a named pipe or, for "-", stdin.
class ServiceUpdateReader {
 public:
  // A named pipe stays open for any number of writers.
  Result<> Open(const std::filesystem::path& path);
  // Negative unless the input is open and has not ended, so that poll(2) ignores it.
  [[nodiscard]] int GetDescriptor() const { return input_.Get(); }
  // Call it when the descriptor is readable. Empty lines are skipped.
  std::vector<Result<ServiceUpdate>> ReadUpdates();

 private:
  ipc::Descriptor input_;
  std::string line_;
};

}  // namespace coflow
