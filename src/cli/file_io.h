// Reading a stream, and writing files that appear whole and survive a power loss.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/payload.h"
#include "coflow/client.h"

namespace coflow {

// Returns false, with errno set, after an error.
bool WriteAll(int descriptor, Bytes bytes);

// These read to the end of the input, and fail as soon as it exceeds `max_bytes`. `name` describes
// the input in an error. A `path` of "-" is stdin. A readable `cancel_event` fails the read.
Result<std::string> ReadStream(int descriptor, std::string_view name, size_t max_bytes,
                               int cancel_event = -1);
Result<std::string> ReadInputFile(const std::string& path, size_t max_bytes);

// Reads `descriptor` to its end. Input beyond `memory_limit_bytes` goes to an unlinked file in
// $TMPDIR.
Result<FlowSource> ReadFlowSource(int descriptor, size_t memory_limit_bytes = 16 << 20);

// Creates `directory` and its parents durably, and checks that it is writable.
Result<> CreateOutputDirectory(const std::filesystem::path& directory);

// Writes and syncs a temporary file, then moves it to `path`. Without `overwrite`, an existing file
// is kept: that is a success if it holds `bytes`, otherwise kConflict. The name is durable after
// SyncDirectory.
Result<> WriteOutputFile(const std::filesystem::path& path, Bytes bytes, bool overwrite);
Result<> WriteOutputFile(const std::filesystem::path& path, const FlowReader& flow, bool overwrite);
// Each pass reads `flow` in order, at most 1 MiB at a time.
Result<> WriteOutputFile(const std::filesystem::path& path, const Payload& flow, bool overwrite);
Result<> SyncDirectory(const std::filesystem::path& directory);

}  // namespace coflow
