#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "coflow/client.h"

namespace coflow {

struct RuntimeOptions {
  std::filesystem::path cluster_file;
  std::string host;  // A name or an id.
  // Empty: the cluster file's, or none if `is_embedded`.
  std::string data_directory;
  std::string socket_path;
  // Records each priority that this host stamps, as evidence for a checker. Off because the file
  // grows without bound; turn it on in fault tests. See journal/threading.md.
  std::string stamp_log;
  std::optional<JoinOptions> join;  // In place of the cluster file, the host and the directory.
  bool is_embedded = false;         // The node shares its process with a job.
};

}  // namespace coflow
