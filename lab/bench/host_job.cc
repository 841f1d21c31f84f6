#include "bench/host_job.h"

#include <thread>

namespace coflow {

HostJob::HostJob(const Trace& trace, const ReplayOptions& options, std::unique_ptr<Client> client,
                 EventCallback on_event)
    : trace_(trace),
      options_(options),
      on_event_(std::move(on_event)),
      client_(*client),
      caller_(trace, options, client->GetHostId(), *this, *this),
      client_owner_(std::move(client)) {
  client_.AllowConcurrentNotices();
}

Result<> HostJob::Serve() {
  const auto worker_count = GetWorkerCount(trace_, options_.job);
  return client_.Serve(
      kReplayService, [this](Request request) { HandleRequest(std::move(request)); },
      worker_count ? ServeOptions{.thread_count = *worker_count}
                   : ServeOptions{.concurrency = kMaxConcurrency});
}

void HostJob::Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
                     Callback<GatherUpdate> on_update) {
  const auto on_reply = [on_result = std::move(on_result)](const Reply& reply) {
    on_result(reply.shard_index,
              reply.error ? tl::unexpected(*reply.error) : Result<Bytes>(reply.payload.GetBytes()));
  };
  options.request = Buffer::Borrow(request, nullptr);
  client_.GatherAsync(options, on_reply, std::move(on_update));
}

void HostJob::HandleRequest(Request request) {
  const auto plan = PlanReply(trace_, options_, client_.GetHostId(), request.GetCoflowId(),
                              request.GetShardIndex(), request.GetPayload());
  if (!plan) return request.Fail(plan.error());
  Duration delay = plan->ready_time;
  if (GetWorkerCount(trace_, options_.job)) {
    std::this_thread::sleep_for(plan->handler_time);
  } else {
    delay += plan->handler_time;
  }
  if (delay == Duration::zero()) return request.Reply(plan->content.MakeBuffer());
  client_.RunAt(Clock::now() + delay, [request = std::move(request), content = plan->content] {
    request.Reply(content.MakeBuffer());
  });
}

}  // namespace coflow
