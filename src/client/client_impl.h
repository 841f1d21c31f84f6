// What the files that implement Client share.
#pragma once

#include <map>

#include "client/service_runner.h"

namespace coflow {

// Calls `start` with a callback that must run exactly once, and returns its result.
template <typename T, typename Start>
std::future<Result<T>> StartFuture(Start start) {
  auto promise = std::make_shared<std::promise<Result<T>>>();
  auto future = promise->get_future();
  start(Callback<T>([promise](Result<T> result) { promise->set_value(std::move(result)); }));
  return future;
}

inline tl::unexpected<Error> MakeBlockingCallError() {
  return MakeError(ErrorCode::kInvalidArgument,
                   "a callback must not call a blocking method; use the asynchronous one");
}

template <typename T, typename Start>
Result<T> WaitForResult(Start start) {
  if (EventDispatcher::IsInCallback()) return MakeBlockingCallError();
  return StartFuture<T>(std::move(start)).get();
}

struct Client::Impl {
  // `options.event_loop` must not be null. With a `local_node`, `socket_path` is not used.
  static Result<std::unique_ptr<Client>> Connect(const std::filesystem::path& socket_path,
                                                 const ClientOptions& options,
                                                 std::shared_ptr<LocalNode> local_node);

  template <typename T>
  void Submit(ClientRequest&& request, Callback<T> callback);
  template <typename T>
  Result<T> Call(ClientRequest&& request);
  // These two take callbacks that are serialized already, or that belong to the library.
  void StartSend(const CoflowSpec& spec, FlowId flow_id, const FlowSource::Impl* content,
                 HostId receiver, Callback<> on_result) const;
  // Without a parent, a gather can still have the `tree_version` of the call that it is for.
  [[nodiscard]] GatherHandle StartGather(const GatherOptions& options, ReplyCallback on_reply,
                                         Callback<GatherUpdate> on_update, bool needs_notice,
                                         const std::string& tree_version = {}) const;
  // As ReadAsync. The job calls the returned function if it no longer wants the result.
  [[nodiscard]] std::function<void()> StartRead(const CoflowSpec& spec,
                                                std::vector<FlowId> flow_ids,
                                                Callback<ReadResult> on_read,
                                                const ReadOptions& options) const;
  // For a language binding that runs a service's calls on its own threads.
  static Impl& Get(Client& client) { return *client.impl_; }
  std::shared_ptr<ServiceRunner> StartService(ServeRequest request, ServiceWorkers workers,
                                              Callback<> on_result);
  // The registrations that have `name` and `version`. An absent one matches any.
  std::vector<std::shared_ptr<ServiceRunner>> ListServices(
      std::optional<std::string_view> name, std::optional<std::string_view> version = std::nullopt);
  void StopServices(std::string_view name, std::optional<std::string_view> version,
                    std::optional<Duration> timeout);
  // Stops every service at once, and fails the unfinished and all later requests.
  void CancelRequests();
  // Drains the services, ends the connection and stops an embedded node.
  void Close();

  std::shared_ptr<EventLoop> event_loop;
  std::shared_ptr<LocalNode> local_node;  // Null for a client of coflowd.
  std::shared_ptr<DaemonConnection> connection;
  Duration drain_timeout{};
  std::mutex services_mutex;
  std::multimap<std::string, std::shared_ptr<ServiceRunner>, std::less<>> services;
};

}  // namespace coflow
