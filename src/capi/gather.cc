// The C API of gathers and services.
#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <mutex>

#include "capi/call.h"
#include "client/buffer.h"
#include "client/client_impl.h"
#include "client/service_runner.h"
#include "ipc/payloads.h"

struct coflow_gather_handle {  // NOLINT(readability-identifier-naming)
  // A callback can cancel or free the handle before coflow_start_gather has set `gather`.
  struct State {
    std::mutex mutex;
    coflow::GatherHandle gather;
    bool is_cancelled = false;
  };

  std::shared_ptr<State> state = std::make_shared<State>();
};

struct coflow_buffer {  // NOLINT(readability-identifier-naming)
  coflow::Buffer payload;
};

namespace coflow {
namespace {

static_assert(COFLOW_MISS_ENOUGH_REPLIES == static_cast<int>(MissReason::kEnoughReplies));
static_assert(COFLOW_MISS_NODE_LOST == static_cast<int>(MissReason::kNodeLost));

coflow_bytes ViewBuffer(const Buffer& buffer) {
  return {buffer.GetBytes().data(), buffer.GetBytes().size()};
}

Result<> ValidateDrainTimeout(int64_t timeout_ns) {
  if (timeout_ns >= 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "timeout_ns must not be negative, got {}",
                   timeout_ns);
}

// Keeps a request's cancel callbacks from using their contexts once the request is freed. The mutex
// is recursive because a cancel callback may itself answer the request.
struct CancelGuard {
  std::recursive_mutex mutex;
  bool is_request_freed = false;
};

struct OwnedRequest : coflow_request {
  explicit OwnedRequest(Request request)
      : coflow_request{.payload = ViewBuffer(request.GetPayload()),
                       .deadline_ns = request.GetDeadline().time_since_epoch().count(),
                       .coflow_id = request.GetCoflowId(),
                       .shard_index = request.GetShardIndex(),
                       .caller_uid = request.GetCallerUid(),
                       .caller_host = request.GetCallerHost()},
        source(std::move(request)) {
    for (const auto& [key, value] : source.GetMetadata()) {
      metadata.push_back({{key.data(), key.size()}, {value.data(), value.size()}});
    }
  }

  Request source;
  std::vector<coflow_metadata_pair> metadata;
  std::shared_ptr<CancelGuard> guard = std::make_shared<CancelGuard>();
  std::atomic<size_t> reference_count = 1;
};

// The argument of a coflow_shard_result_callback.
struct StreamedResult : coflow_shard_result {
  const Reply& source;
};

struct OwnedGatherResult : coflow_gather_result {
  GatherUpdate source;
  std::vector<Reply> replies;
  std::vector<coflow_shard_result> reply_views;
  mutable std::once_flag has_timing_views;
  mutable std::vector<coflow_reply_timing> timing_views;
};

// Releases the C form of a request, and returns the C++ form, which still holds the payload.
Request FreeRequest(coflow_request* request) {
  const absl::Cleanup releaser = [request] { coflow_release_request(request); };
  const auto* owned = static_cast<OwnedRequest*>(request);
  const std::lock_guard lock(owned->guard->mutex);
  owned->guard->is_request_freed = true;
  return owned->source;
}

// The last copy of the result calls `release`, unless that is null.
std::shared_ptr<void> OwnContext(void* context, coflow_release_callback release) {
  if (release == nullptr) return {std::shared_ptr<void>(), context};
  return {context, release};
}

template <typename T>
Result<std::span<const T>> ViewArray(std::string_view name, const T* elements, size_t count,
                                     size_t max_count) {
  const char* unit = sizeof(T) == 1 ? "bytes" : "elements";
  if (count > max_count) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must have at most {} {}, got {}", name,
                     max_count, unit, count);
  }
  if (count > 0 && elements == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must point to {} {}, got NULL", name, count,
                     unit);
  }
  return std::span(elements, count);
}

Result<Buffer> CopyBoundedBytes(std::string_view name, coflow_bytes bytes, size_t max_size) {
  return ViewArray(name, static_cast<const std::byte*>(bytes.data), bytes.size, max_size)
      .map([](std::span<const std::byte> view) { return Buffer(view); });
}

Result<> AddExtras(const coflow_gather_extras& extras, GatherOptions& options) {
  options.expected_handler_time = Duration(extras.expected_handler_time_ns);
  options.required_reply_count = extras.required_reply_count;
  if (extras.shard_ids != nullptr && !options.shards.empty()) {
    options.shard_ids.assign(extras.shard_ids, extras.shard_ids + options.shards.size());
  }
  const auto pairs =
      ViewArray("metadata", extras.metadata, extras.metadata_count, kMaxMetadataCount);
  if (!pairs) return tl::unexpected(pairs.error());
  for (const coflow_metadata_pair& pair : *pairs) {
    const auto key = CopyBoundedBytes("a key of metadata", pair.key, kMaxMetadataBytes);
    const auto value = CopyBoundedBytes("a value of metadata", pair.value, kMaxMetadataBytes);
    if (!key || !value) return tl::unexpected(key ? value.error() : key.error());
    options.metadata.emplace_back(key->GetText(), value->GetText());
  }
  return {};
}

Result<> AddSelection(const coflow_shard_selection& selection, GatherOptions& options) {
  const auto ids =
      ViewArray("shard_ids", selection.shard_ids, selection.shard_id_count, kMaxShardCount);
  const auto hosts = ViewArray("preferred_hosts", selection.preferred_hosts,
                               selection.preferred_host_count, kMaxShardCount);
  if (!ids || !hosts) return tl::unexpected(ids ? hosts.error() : ids.error());
  options.shard_ids.assign(ids->begin(), ids->end());
  options.preferred_hosts.assign(hosts->begin(), hosts->end());
  if (selection.version != nullptr) options.version = selection.version;
  return {};
}

Result<ServiceUpdate> ConvertServedShards(const coflow_served_shards& shards) {
  return ViewArray("shard_ids", shards.shard_ids, shards.shard_id_count, kMaxShardCount)
      .map([&](std::span<const uint64_t> ids) {
        ServiceUpdate update;
        if (shards.shard_ids != nullptr) update.shard_ids.emplace(ids.begin(), ids.end());
        if (shards.version != nullptr) update.version = shards.version;
        if (shards.weight != nullptr) update.weight = *shards.weight;
        return update;
      });
}

// `extras` and `selection` may be null.
Result<GatherOptions> ConvertGatherOptions(const coflow_gather_options& source,
                                           const coflow_gather_extras* extras,
                                           const coflow_shard_selection* selection) {
  if (source.service == nullptr)
    return MakeError(ErrorCode::kInvalidArgument, "service must not be NULL");
  const auto shards = ViewArray("shards", source.shards, source.shard_count, kMaxShardCount);
  if (!shards) return tl::unexpected(shards.error());
  Result<Buffer> request = CopyBoundedBytes("request", source.request, kMaxRequestBytes);
  if (!request) return tl::unexpected(request.error());
  GatherOptions options{.service = source.service,
                        .request = *request,
                        .timeout = Duration(source.timeout_ns),
                        .min_reply_count = source.min_reply_count,
                        .weight = std::max<uint32_t>(source.weight, 1),
                        .id = source.coflow_id};
  if (source.parent != nullptr)
    options.parent = &static_cast<const OwnedRequest*>(source.parent)->source;
  if (source.service_owner_uid != nullptr) options.service_owner_uid = *source.service_owner_uid;
  for (const coflow_shard& shard : *shards) {
    const auto replicas =
        ViewArray("replicas", shard.replicas, shard.replica_count, kMaxReplicaCount);
    if (!replicas) return tl::unexpected(replicas.error());
    options.shards.emplace_back(replicas->begin(), replicas->end());
  }
  if (selection != nullptr) {
    if (auto added = AddSelection(*selection, options); !added)
      return tl::unexpected(added.error());
  }
  const size_t shard_count = shards->empty() ? options.shard_ids.size() : shards->size();
  for (size_t index = 0; source.shard_requests != nullptr && index < shard_count; ++index) {
    request =
        CopyBoundedBytes("each of shard_requests", source.shard_requests[index], kMaxRequestBytes);
    if (!request) return tl::unexpected(request.error());
    options.shard_requests.push_back(*request);
  }
  if (extras == nullptr) return options;
  return AddExtras(*extras, options).map([&] { return std::move(options); });
}

coflow_shard_result ViewReply(const Reply& reply) {
  return {
      .payload = ViewBuffer(reply.payload),
      .error_message = reply.error ? reply.error->message.c_str() : "",
      .error = reply.error ? static_cast<coflow_error>(reply.error->code) : coflow_error{COFLOW_OK},
      .shard_index = reply.shard_index,
      .host = reply.host};
}

coflow_reply_timing ViewTiming(const ReplyTiming& timing) {
  const auto convert = [](std::optional<Duration> time) { return time ? time->count() : -1; };
  return {.request_delay_ns = convert(timing.request_delay),
          .network_ns = convert(timing.network_time),
          .host_delay_ns = convert(timing.host_delay),
          .queue_ns = convert(timing.queue_time),
          .handler_ns = convert(timing.handler_time),
          .callback_delay_ns = convert(timing.callback_delay),
          .attempt_count = timing.attempt_count,
          .retry_count = timing.retry_count};
}

coflow_gather_update ViewGatherUpdate(const GatherUpdate& update) {
  return {.status = static_cast<coflow_status>(update.status),
          .miss_reason = static_cast<coflow_miss_reason>(update.miss_reason),
          .deadline_ns = update.deadline.time_since_epoch().count(),
          .absent_shards = update.absent_shards.data(),
          .absent_shard_count = update.absent_shards.size(),
          .reply_count = update.reply_count,
          .at_risk = update.at_risk,
          .is_final = IsTerminal(update.status)};
}

Result<> RunGather(Client& client, const GatherOptions& options, coflow_gather_result** result) {
  auto owned = std::make_unique<OwnedGatherResult>();
  owned->replies.reserve(std::max(options.shards.size(), options.shard_ids.size()));
  return client.Gather(options, [&](Reply reply) { owned->replies.push_back(std::move(reply)); })
      .map([&](GatherUpdate update) {
        owned->source = std::move(update);
        owned->reply_views.reserve(owned->replies.size());
        for (const Reply& reply : owned->replies) owned->reply_views.push_back(ViewReply(reply));
        owned->update = ViewGatherUpdate(owned->source);
        owned->shard_results = owned->reply_views.data();
        owned->shard_result_count = owned->reply_views.size();
        *result = owned.release();
      });
}

// `on_update` gets the last three arguments of a coflow_versioned_update_callback.
template <typename UpdateCallback>
void StartGather(Client& client, const GatherOptions& options,
                 coflow_shard_result_callback on_result, void* context, UpdateCallback on_update,
                 coflow_gather_handle** handle) {
  const auto report_result = [=](const Reply& reply) {
    const StreamedResult view{ViewReply(reply), reply};
    on_result(context, &view);
  };
  const auto report_update = [=](const Result<GatherUpdate>& update) {
    if (!update)
      return on_update(ReportError(update.error().code, update.error().message), nullptr, "");
    const coflow_gather_update view = ViewGatherUpdate(*update);
    on_update(COFLOW_OK, &view, update->version.c_str());
  };
  auto owned = std::make_unique<coflow_gather_handle>();
  const auto state = owned->state;
  // The last callback may free the memory of `*handle`, so it is set before the gather starts.
  coflow_gather_handle* const previous_handle =
      handle != nullptr ? std::exchange(*handle, owned.release()) : nullptr;
  absl::Cleanup restorer = [&] {
    if (handle != nullptr) delete std::exchange(*handle, previous_handle);
  };
  GatherHandle gather = client.GatherAsync(options, report_result, report_update);
  std::move(restorer).Cancel();
  const std::lock_guard lock(state->mutex);
  state->gather = std::move(gather);
  if (state->is_cancelled) state->gather.Cancel();
}

}  // namespace
}  // namespace coflow

using coflow::Result;
using coflow::RunCall;

coflow_error coflow_run_at(coflow_client* client, int64_t time_ns, coflow_callback callback,
                           void* context) {
  return RunCall({{"client", client}, {"callback", reinterpret_cast<const void*>(callback)}}, [&] {
    client->client->RunAt(coflow::Time(coflow::Duration(time_ns)), [=] { callback(context); });
    return Result<>();
  });
}

coflow_error coflow_serve(coflow_client* client, const char* service, coflow_handler handler,
                          void* context, const coflow_serve_options* options) {
  return coflow_serve_with_concurrency(client, service, handler, context, options, 0);
}

coflow_error coflow_serve_with_concurrency(coflow_client* client, const char* service,
                                           coflow_handler handler, void* context,
                                           const coflow_serve_options* options,
                                           uint32_t concurrency) {
  const coflow_served_shards no_shards{};
  return coflow_serve_shards(client, service, handler, context, options, concurrency, &no_shards);
}

coflow_error coflow_serve_shards(coflow_client* client, const char* service, coflow_handler handler,
                                 void* context, const coflow_serve_options* options,
                                 uint32_t concurrency, const coflow_served_shards* shards) {
  return coflow_serve_with_release(client, service, handler, context, nullptr, options, concurrency,
                                   shards);
}

coflow_error coflow_serve_with_release(coflow_client* client, const char* service,
                                       coflow_handler handler, void* context,
                                       coflow_release_callback release,
                                       const coflow_serve_options* options, uint32_t concurrency,
                                       const coflow_served_shards* shards) {
  const coflow_serve_options source = options != nullptr ? *options : coflow_serve_options{};
  return RunCall({}, [&]() -> Result<> {
    auto owner = coflow::OwnContext(context, release);
    auto valid = coflow::ValidateArguments({{"client", client},
                                            {"service", service},
                                            {"handler", reinterpret_cast<const void*>(handler)},
                                            {"shards", shards}});
    if (!valid) return valid;
    const auto uids = coflow::ViewArray("allowed_uids", source.allowed_uids,
                                        source.allowed_uid_count, coflow::kMaxAllowedUidCount);
    const auto served = coflow::ConvertServedShards(*shards);
    if (!uids || !served) return tl::unexpected(uids ? served.error() : uids.error());
    return client->client->Serve(
        service,
        [handler, owner = std::move(owner)](coflow::Request request) {
          handler(owner.get(), new coflow::OwnedRequest(std::move(request)));
        },
        {.allowed_uids = {uids->begin(), uids->end()},
         .allow_all_users = source.allow_all_users != 0,
         .thread_count = std::max<uint32_t>(source.thread_count, 1),
         .concurrency = concurrency,
         .shard_ids = served->shard_ids.value_or(std::vector<uint64_t>()),
         .version = served->version.value_or(""),
         .weight = served->weight.value_or(coflow::kDefaultVersionWeight)});
  });
}

coflow_error coflow_update_service(coflow_client* client, const char* service,
                                   const char* current_version,
                                   const coflow_served_shards* shards) {
  return RunCall({{"client", client}, {"service", service}, {"shards", shards}}, [&] {
    return coflow::ConvertServedShards(*shards).and_then([&](coflow::ServiceUpdate update) {
      if (current_version != nullptr) update.current_version = current_version;
      return client->client->UpdateService(service, std::move(update));
    });
  });
}

coflow_error coflow_stop_serving(coflow_client* client, const char* service) {
  return coflow_stop_serving_with_timeout(client, service, coflow::kDefaultDrainTimeout.count());
}

coflow_error coflow_stop_serving_with_timeout(coflow_client* client, const char* service,
                                              int64_t timeout_ns) {
  return coflow_stop_serving_version(client, service, nullptr, timeout_ns);
}

coflow_error coflow_stop_serving_version(coflow_client* client, const char* service,
                                         const char* version, int64_t timeout_ns) {
  return RunCall({{"client", client}, {"service", service}}, [&]() -> Result<> {
    if (auto valid = coflow::ValidateDrainTimeout(timeout_ns); !valid) return valid;
    const coflow::Duration timeout(timeout_ns);
    version == nullptr ? client->client->StopServing(service, timeout)
                       : client->client->StopServingVersion(service, version, timeout);
    return {};
  });
}

coflow_error coflow_retire_service(coflow_client* client, const char* service, const char* version,
                                   int64_t timeout_ns) {
  return RunCall({{"client", client}, {"service", service}}, [&]() -> Result<> {
    if (auto valid = coflow::ValidateDrainTimeout(timeout_ns); !valid) return valid;
    auto& impl = coflow::Client::Impl::Get(*client->client);
    if (impl.connection->GetDispatcher().IsInherited()) return {};
    const coflow::Time deadline =
        coflow::Clock::now() + std::min(coflow::Duration(timeout_ns), coflow::kMaxTimeout);
    std::optional<std::string_view> selected_version;
    if (version != nullptr) selected_version = version;
    for (const auto& runner : impl.ListServices(service, selected_version))
      runner->Retire(deadline);
    return {};
  });
}

coflow_error coflow_get_request_version(const coflow_request* request, const char** version) {
  return RunCall({{"request", request}, {"version", version}}, [&] {
    *version = static_cast<const coflow::OwnedRequest*>(request)->source.GetVersion().c_str();
    return Result<>();
  });
}

coflow_error coflow_get_shard_id(const coflow_request* request, uint64_t* shard_id) {
  return RunCall({{"request", request}, {"shard_id", shard_id}}, [&] {
    *shard_id = static_cast<const coflow::OwnedRequest*>(request)->source.GetShardId();
    return Result<>();
  });
}

coflow_error coflow_get_metadata(const coflow_request* request, const coflow_metadata_pair** pairs,
                                 size_t* pair_count) {
  return RunCall({{"request", request}, {"pairs", pairs}, {"pair_count", pair_count}}, [&] {
    const auto& metadata = static_cast<const coflow::OwnedRequest*>(request)->metadata;
    *pairs = metadata.data();
    *pair_count = metadata.size();
    return Result<>();
  });
}

coflow_error coflow_reply(coflow_request* request, const void* data, size_t size) {
  return RunCall({{"request", request}}, [&] {
    const coflow::Request source = coflow::FreeRequest(request);
    return coflow::CopyBoundedBytes("the reply's data", {data, size}, coflow::kMaxReplyBytes)
        .map([&](const coflow::Buffer& payload) { source.Reply(payload); })
        .or_else([&](const coflow::Error& error) { source.Fail(error); });
  });
}

coflow_error coflow_reply_with_buffer(coflow_request* request, const coflow_buffer* buffer) {
  return RunCall({{"request", request}}, [&] {
    const coflow::Request source = coflow::FreeRequest(request);
    return coflow::ValidateArguments({{"buffer", buffer}})
        .map([&] { source.Reply(buffer->payload); })
        .or_else([&](const coflow::Error& error) { source.Fail(error); });
  });
}

coflow_error coflow_fail_request(coflow_request* request, coflow_error error, const char* message) {
  return RunCall({{"request", request}}, [&] {
    const bool is_known = error > COFLOW_OK && error <= COFLOW_ERROR_INTERNAL;
    coflow::FreeRequest(request).Fail(
        {is_known ? static_cast<coflow::ErrorCode>(error) : coflow::ErrorCode::kInternal,
         message != nullptr ? message : ""});
    return Result<>();
  });
}

coflow_request* coflow_take_next_request(void) {
  coflow_request* request = nullptr;
  RunCall({}, [&] {
    if (auto source = coflow::ServiceRunner::TakeNextRequest())
      request = new coflow::OwnedRequest(std::move(*source));
    return Result<>();
  });
  return request;
}

coflow_error coflow_abandon_handler_thread(coflow_client* client) {
  return RunCall({{"client", client}}, [&] {
    return coflow::ServiceRunner::AbandonThread(
        *coflow::Client::Impl::Get(*client->client).event_loop);
  });
}

coflow_error coflow_free_worker_if_cancelled(coflow_request* request) {
  return RunCall({{"request", request}}, [&] {
    // A copy, because a cancel callback may free `request`.
    const coflow::Request source = static_cast<coflow::OwnedRequest*>(request)->source;
    coflow::ServiceRunner::FreeWorkerIfCancelled(source);
    return Result<>();
  });
}

void coflow_retain_request(coflow_request* request) {
  if (request != nullptr) ++static_cast<coflow::OwnedRequest*>(request)->reference_count;
}

void coflow_release_request(coflow_request* request) {
  auto* owned = static_cast<coflow::OwnedRequest*>(request);
  if (owned != nullptr && --owned->reference_count == 0) delete owned;
}

int coflow_is_request_cancelled(const coflow_request* request) {
  return request == nullptr ||
         static_cast<const coflow::OwnedRequest*>(request)->source.IsCancelled();
}

coflow_error coflow_add_cancel_callback(coflow_request* request, coflow_callback callback,
                                        void* context) {
  return RunCall({{"request", request}, {"callback", reinterpret_cast<const void*>(callback)}},
                 [&] {
                   // A copy, because the callback may free `request` before AddCancelCallback
                   // returns.
                   const auto* owned = static_cast<coflow::OwnedRequest*>(request);
                   const coflow::Request source = owned->source;
                   source.AddCancelCallback([=, guard = owned->guard] {
                     const std::lock_guard lock(guard->mutex);
                     if (!guard->is_request_freed) callback(context);
                   });
                   return Result<>();
                 });
}

coflow_error coflow_gather(coflow_client* client, const coflow_gather_options* options,
                           coflow_gather_result** result) {
  return coflow_gather_with_extras(client, options, nullptr, result);
}

coflow_error coflow_gather_with_extras(coflow_client* client, const coflow_gather_options* options,
                                       const coflow_gather_extras* extras,
                                       coflow_gather_result** result) {
  const coflow_shard_selection no_selection{};
  return coflow_gather_shards(client, options, extras, &no_selection, result);
}

coflow_error coflow_gather_shards(coflow_client* client, const coflow_gather_options* options,
                                  const coflow_gather_extras* extras,
                                  const coflow_shard_selection* selection,
                                  coflow_gather_result** result) {
  return RunCall(
      {{"client", client}, {"options", options}, {"selection", selection}, {"result", result}},
      [&] {
        return coflow::ConvertGatherOptions(*options, extras, selection)
            .and_then([&](const coflow::GatherOptions& converted) {
              return coflow::RunGather(*client->client, converted, result);
            });
      });
}

coflow_error coflow_get_result_version(const coflow_gather_result* result, const char** version) {
  return RunCall({{"result", result}, {"version", version}}, [&] {
    *version = static_cast<const coflow::OwnedGatherResult*>(result)->source.version.c_str();
    return Result<>();
  });
}

coflow_error coflow_get_reply_timings(const coflow_gather_result* result,
                                      const coflow_reply_timing** timings) {
  return RunCall({{"result", result}, {"timings", timings}}, [&] {
    const auto& owned = *static_cast<const coflow::OwnedGatherResult*>(result);
    std::call_once(owned.has_timing_views, [&] {
      owned.timing_views.reserve(owned.replies.size());
      for (const coflow::Reply& reply : owned.replies)
        owned.timing_views.push_back(coflow::ViewTiming(reply.GetTiming()));
    });
    *timings = owned.timing_views.data();
    return Result<>();
  });
}

void coflow_free_gather_result(coflow_gather_result* result) {
  delete static_cast<coflow::OwnedGatherResult*>(result);
}

coflow_error coflow_start_gather(coflow_client* client, const coflow_gather_options* options,
                                 coflow_shard_result_callback on_result,
                                 coflow_gather_update_callback on_update, void* context,
                                 coflow_gather_handle** handle) {
  return coflow_start_gather_with_extras(client, options, nullptr, on_result, on_update, context,
                                         handle);
}

coflow_error coflow_start_gather_with_extras(coflow_client* client,
                                             const coflow_gather_options* options,
                                             const coflow_gather_extras* extras,
                                             coflow_shard_result_callback on_result,
                                             coflow_gather_update_callback on_update, void* context,
                                             coflow_gather_handle** handle) {
  const auto report_update = [=](coflow_error error, const coflow_gather_update* update,
                                 const char* /*version*/) { on_update(context, error, update); };
  return RunCall({{"client", client},
                  {"options", options},
                  {"on_result", reinterpret_cast<const void*>(on_result)},
                  {"on_update", reinterpret_cast<const void*>(on_update)}},
                 [&] {
                   return coflow::ConvertGatherOptions(*options, extras, nullptr)
                       .map([&](const coflow::GatherOptions& converted) {
                         coflow::StartGather(*client->client, converted, on_result, context,
                                             report_update, handle);
                       });
                 });
}

coflow_error coflow_start_gather_shards(coflow_client* client, const coflow_gather_options* options,
                                        const coflow_gather_extras* extras,
                                        const coflow_shard_selection* selection,
                                        coflow_shard_result_callback on_result,
                                        coflow_versioned_update_callback on_update, void* context,
                                        coflow_gather_handle** handle) {
  return RunCall({{"client", client},
                  {"options", options},
                  {"selection", selection},
                  {"on_result", reinterpret_cast<const void*>(on_result)},
                  {"on_update", reinterpret_cast<const void*>(on_update)}},
                 [&] {
                   return coflow::ConvertGatherOptions(*options, extras, selection)
                       .map([&](const coflow::GatherOptions& converted) {
                         coflow::StartGather(*client->client, converted, on_result, context,
                                             std::bind_front(on_update, context), handle);
                       });
                 });
}

coflow_error coflow_retain_payload(const coflow_shard_result* result, coflow_buffer** buffer) {
  return RunCall({{"result", result}, {"buffer", buffer}}, [&] {
    *buffer = new coflow_buffer{static_cast<const coflow::StreamedResult*>(result)->source.payload};
    return Result<>();
  });
}

coflow_error coflow_get_reply_timing(const coflow_shard_result* result,
                                     coflow_reply_timing* timing) {
  return RunCall({{"result", result}, {"timing", timing}}, [&] {
    *timing =
        coflow::ViewTiming(static_cast<const coflow::StreamedResult*>(result)->source.GetTiming());
    return Result<>();
  });
}

coflow_error coflow_create_buffer(const void* data, size_t size, coflow_release_callback release,
                                  void* context, coflow_buffer** buffer) {
  return RunCall({}, [&] {
    auto owner = coflow::OwnContext(context, release);
    return coflow::ValidateArguments({{"buffer", buffer}})
        .and_then([&] {
          return coflow::ViewArray("the reply's data", static_cast<const std::byte*>(data), size,
                                   coflow::kMaxReplyBytes);
        })
        .map([&](std::span<const std::byte> bytes) {
          *buffer = new coflow_buffer{coflow::BufferConverter::MakeBuffer(
              coflow::ipc::BorrowBytes(bytes, std::move(owner), /*fills_owner=*/true))};
        });
  });
}

void coflow_free_buffer(coflow_buffer* buffer) { delete buffer; }

coflow_error coflow_cancel_gather(const coflow_gather_handle* handle) {
  return RunCall({{"handle", handle}}, [&] {
    const auto state = handle->state;
    const std::lock_guard lock(state->mutex);
    state->is_cancelled = true;
    state->gather.Cancel();
    return Result<>();
  });
}

void coflow_free_gather_handle(coflow_gather_handle* handle) { delete handle; }
