// One host's client, with the caller and the handler that replay a trace's gathers through it.
// With limited workers, each handler thread sleeps for its call's work_us. Otherwise they add no
// thread and no wake-up to a flow, except the timer of its ready_us.
#pragma once

#include "harness/gather_replay.h"

namespace coflow {

class HostJob final : private GatherClient, private EventSink {
 public:
  // Called from the client's callbacks, so it must not block. It must be thread-safe.
  using EventCallback = std::function<void(const Event&)>;

  // The references must outlive the job.
  HostJob(const Trace& trace, const ReplayOptions& options, std::unique_ptr<Client> client,
          EventCallback on_event);

  Client& GetClient() { return client_; }
  GatherCaller& GetCaller() { return caller_; }
  // Registers the handler of the trace's gathers.
  Result<> Serve();

 private:
  Time GetTime() override { return Clock::now(); }
  void RunAt(Time time, std::function<void()> callback) override {
    client_.RunAt(time, std::move(callback));
  }
  void Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
              Callback<GatherUpdate> on_update) override;
  void Record(const Event& event) override { on_event_(event); }

  void HandleRequest(Request request);

  const Trace& trace_;
  const ReplayOptions& options_;
  EventCallback on_event_;
  Client& client_;
  GatherCaller caller_;
  // Last, so that the other members outlive the callbacks that its destructor runs.
  std::unique_ptr<Client> client_owner_;
};

}  // namespace coflow
