#include "benchmarks/grpc_bridge/shard_server.h"

#include <absl/synchronization/notification.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include "benchmarks/grpc_bridge/workload.h"
#include "benchmarks/peers/grpc_settings.h"
#include "grpc_bridge/completion_loop.h"
#include "shard.grpc.pb.h"

namespace coflow::bridge_benchmark {
namespace {

struct SearchCall {
  grpc::ServerContext context;
  bridge_bench::SearchRequest request;
  grpc::ServerAsyncResponseWriter<bridge_bench::SearchResponse> writer{&context};
  absl::Notification ended;  // Before the answer: cancelled or expired.
};

void RunSearch(const std::shared_ptr<SearchCall>& call, bool is_interruptible) {
  void* const tag = MakeTag([call](bool /*is_ok*/) {});
  const absl::Duration work = absl::Microseconds(call->request.work_us());
  if (call->ended.WaitForNotificationWithTimeout(is_interruptible ? work : absl::ZeroDuration())) {
    return call->writer.FinishWithError(grpc::Status::CANCELLED, tag);
  }
  if (!is_interruptible) absl::SleepFor(work);
  bridge_bench::SearchResponse response;
  response.set_hits(BuildHits(call->request));
  call->writer.Finish(response, grpc::Status::OK, tag);
}

}  // namespace

void RunShardServer(const std::string& address, bool is_interruptible) {
  prctl(PR_SET_TIMERSLACK, 1);
  bridge_bench::Shard::AsyncService service;
  grpc::ServerBuilder builder;
  ConfigureTunedServer(builder, address, {}, {});
  builder.RegisterService(&service);
  auto owned_queue = builder.AddCompletionQueue();
  grpc::ServerCompletionQueue* const queue = owned_queue.get();
  const auto server = builder.BuildAndStart();
  if (server == nullptr) ExitWithError("cannot listen on " + address);
  asio::thread_pool workers(kWorkerCount);
  const CompletionLoop loop(std::move(owned_queue));

  const std::function<void()> request_call = [&] {
    const auto call = std::make_shared<SearchCall>();
    call->context.AsyncNotifyWhenDone(MakeTag([call](bool /*is_ok*/) { call->ended.Notify(); }));
    service.RequestSearch(&call->context, &call->request, &call->writer, queue, queue,
                          MakeTag([&, call](bool /*is_ok*/) {
                            asio::post(workers, [&, call] { RunSearch(call, is_interruptible); });
                            request_call();
                          }));
  };
  request_call();
  while (true) pause();
}

}  // namespace coflow::bridge_benchmark
