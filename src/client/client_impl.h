// What the files that implement Client share.
#pragma once

#include <map>

#include "client/connection.h"

namespace coflow {

class ServiceRunner;

// Calls `start` with a callback that must run exactly once, and returns its result.
template <typename T, typename Start>
std::future<Result<T>> StartFuture(Start start) {
  auto promise = std::make_shared<std::promise<Result<T>>>();
  auto future = promise->get_future();
  start(Callback<T>([promise](Result<T> result) { promise->set_value(std::move(result)); }));
  return future;
}

template <typename T, typename Start>
Result<T> WaitForResult(Start start) {
  if (EventDispatcher::IsInCallback()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a callback must not call a blocking method; use the asynchronous one");
  }
  return StartFuture<T>(std::move(start)).get();
}

struct Client::Impl {
  struct Registration {
    std::shared_ptr<ServiceRunner> service;
    uint64_t request_id = 0;
  };

  // `options.event_loop` must not be null. With a `local_node`, `socket_path` is not used.
  static Result<std::unique_ptr<Client>> Connect(const std::filesystem::path& socket_path,
                                                 const ClientOptions& options,
                                                 std::shared_ptr<LocalNode> local_node);

  template <typename T>
  void Submit(ClientRequest&& request, Callback<T> callback);
  template <typename T>
  Result<T> Call(ClientRequest&& request) {
    return WaitForResult<T>(
        [&](Callback<T> callback) { Submit(std::move(request), std::move(callback)); });
  }
  // Stops the services that are named `name`, or all of them.
  void StopServices(std::optional<std::string_view> name);

  std::shared_ptr<EventLoop> event_loop;
  std::shared_ptr<LocalNode> local_node;  // Null for a client of coflowd.
  std::shared_ptr<DaemonConnection> connection;
  std::mutex services_mutex;
  // A name occurs again while the node has yet to refuse its second registration.
  std::multimap<std::string, Registration, std::less<>> services;
};

}  // namespace coflow
