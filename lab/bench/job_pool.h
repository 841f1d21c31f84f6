// The jobs that replay a trace on this machine's hosts.
#pragma once

#include "harness/replay.h"

namespace coflow {

// When a run starts, and what an earlier process of the same run has already done.
struct ReplayStart {
  Time origin;
  Duration restart_time{};     // The run time at which these jobs replace dead ones, or 0.
  Duration first_open_time{};  // See ReplayOptions.
  std::vector<Event> earlier_events;
  std::vector<CoflowSpec> earlier_specs;
};

// Requests that are unfinished when the pool is destroyed get no reply in the history.
class JobPool {
 public:
  using SpecHandler = std::function<void(const CoflowSpec&)>;

  virtual ~JobPool() = default;

  // Returns once every job has its client, its service and its payloads. The nodes must be running.
  virtual Result<> Prepare() = 0;
  // `publish_spec`, if set, gets the spec of each stored coflow that a local lead creates, on any
  // thread.
  virtual void Start(const ReplayStart& start, SpecHandler publish_spec) = 0;

  // These are thread-safe after Start.
  // DeliverSpec may run the replay, and so call `publish_spec`, on the calling thread.
  virtual void DeliverSpec(const CoflowSpec& spec, Time start) = 0;
  [[nodiscard]] virtual bool IsIdle() const = 0;
};

}  // namespace coflow
