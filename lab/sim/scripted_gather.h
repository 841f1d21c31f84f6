// The gathers of a scenario of the fault campaign.
#pragma once

#include "harness/content.h"

namespace coflow {

struct ScriptedShard {
  enum class Behavior : uint8_t {
    kReplies,
    kVariesBytes,  // Each run of the handler returns other bytes, of the same size.
    kVariesSize,
    kFirstReplicaFails,
    kFirstReplicaStalls,  // Until the call is cancelled.
    kFails,
  };

  std::vector<HostId> replicas;
  Behavior behavior = Behavior::kReplies;
  FlowContent reply;
  Duration handler_time{};
};

struct ScriptedGather {
  HostId caller = 0;
  Duration start{};
  Duration timeout{};
  uint32_t weight = 1;
  uint32_t min_reply_count = 0;
  std::optional<Duration> cancel_delay;
  bool must_complete = false;
  std::vector<FlowContent> requests;  // One that all shards share, or one for each shard.
  std::vector<ScriptedShard> shards;
};

}  // namespace coflow
