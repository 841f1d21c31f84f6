// The configuration of a host that joins a cluster without a cluster file; see docs/directory.md.
#pragma once

#include "coflow/client.h"
#include "config/cluster_config.h"
#include "net/seed_query.h"

namespace coflow {

struct JoinedCluster {
  ClusterConfig config;              // It has `joiner`, and no hosts.
  SeedQuery query;                   // That found the seeds.
  std::optional<SeedResponse> seed;  // Absent if this host has started the cluster.
  bool is_seed = false;
};

// Gets an id and the cluster's settings from a seed. Blocks for up to a few seconds. Without a port
// in `options`, the host binds that of the first seed if `uses_seed_port`, and else a free one.
// `boot_id` must be random, and used for nothing else. Sets `is_seed_absent` if it fails only
// because no seed resolves or responds.
Result<JoinedCluster> JoinCluster(const JoinOptions& options, bool uses_seed_port, BootId boot_id,
                                  bool* is_seed_absent = nullptr);

// The name that a joiner publishes by default: `machine_name`, changed as far as a name requires.
std::string DeriveJoinerName(std::string machine_name);

// The settings of `config` that joiners inherit, in the syntax of the cluster file. Users are left
// out while the text exceeds `max_size`.
std::string FormatJoinerSettings(ClusterConfig config, size_t max_size);
// Ignores unknown keys, which a later release may send.
Result<ClusterConfig> ParseJoinerSettings(std::string_view text);

}  // namespace coflow
