// The gathers of a scenario of the fault campaign.
#pragma once

#include "coflow/gather.h"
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

// One of the registrations that share the service of a host.
struct ScriptedRegistration {
  HostId host = 0;
  ServeOptions options{.concurrency = kMaxConcurrency};
  bool defers_answers = false;  // Its handler returns at once. It needs a concurrency of 0.
  // It ends this long after each start of the job.
  std::optional<Duration> lifetime;
};

struct ScriptedGather {
  HostId caller = 0;
  Duration start{};
  Duration timeout{};
  uint32_t weight = 1;
  uint32_t min_reply_count = 0;
  uint32_t required_reply_count = 0;
  std::optional<Duration> cancel_delay;
  bool must_complete = false;
  bool has_own_workers = false;       // It calls a second service, whose workers are unlimited.
  std::vector<FlowContent> requests;  // One that all shards share, or one for each shard.
  std::vector<ScriptedShard> shards;
};

}  // namespace coflow
