// The command-line options of a generated cluster's links.
#pragma once

#include <CLI/CLI.hpp>

#include "cluster/local_cluster.h"

namespace coflow {

// Returns the options that it added.
inline std::vector<CLI::Option*> AddLinkFlags(CLI::App& command, LocalClusterOptions& options) {
  return {
      command.add_flag_callback(
          "--no-shaping", [&options] { options.shape_links = false; },
          "Do not emulate the link rate and the switch ports"),
      command
          .add_option("--port-buffer-bytes", options.port_buffer_bytes, "Buffer of a switch port")
          ->capture_default_str(),
      command.add_option("--mtu", options.mtu, "Largest IP packet")->capture_default_str(),
      command.add_option("--base-port", options.base_port, "First UDP port; 0 for any free ports")
          ->capture_default_str()};
}

}  // namespace coflow
