#include "coflow/client.h"

#include <nlohmann/json.hpp>

#include "base/admission_limits.h"
#include "base/available_memory.h"
#include "client/client_impl.h"
#include "client/flow_source.h"
#include "ipc/verified_mapping.h"

namespace coflow {
namespace {

template <typename Expected>
Result<Expected> ExtractReply(NodeReply& reply) {
  if (auto* value = std::get_if<Expected>(&reply)) return std::move(*value);
  if (auto* error = std::get_if<Error>(&reply)) return tl::unexpected(std::move(*error));
  return MakeError(ErrorCode::kInternal, "unexpected reply of type {}", reply.index());
}

template <typename T>
Result<T> ConvertReply(NodeReply& reply) {
  return ExtractReply<T>(reply);
}

template <>
Result<> ConvertReply<void>(NodeReply& reply) {
  return ExtractReply<Done>(reply).map([](Done) {});
}

Result<ReadResult> ConvertFlowData(FlowData data) {
  const uint64_t size =
      data.flows.size() * sizeof(ReceivedFlow) + data.missing_flows.size() * sizeof(FlowId);
  return ipc::ReserveObjectBytes(size).map([&](const MemoryReservation&) {
    ReadResult result{.status = data.status, .missing_flows = std::move(data.missing_flows)};
    result.flows.reserve(data.flows.size());
    for (StoredFlow& flow : data.flows) {
      const Bytes bytes = flow.payload->GetResidentBytes();
      result.flows.push_back({flow.id, bytes, std::move(flow.payload)});
    }
    return result;
  });
}

template <>
Result<ReadResult> ConvertReply<ReadResult>(NodeReply& reply) {
  return CatchAllocationFailure(
      [&] { return ExtractReply<FlowData>(reply).and_then(ConvertFlowData); });
}

template <typename T>
ReplyHandler MakeHandler(Callback<T> callback) {
  return [callback = std::move(callback)](NodeReply reply) {
    if (callback) callback(ConvertReply<T>(reply));
  };
}

// The spec of a shed coflow determines its only update. If the node is late, that update replaces
// the library's at_risk, and the node's response is dropped.
Callback<StatusUpdate> WrapShedWatch(StatusUpdate shed_update, Callback<StatusUpdate> on_update) {
  return [shed_update = std::move(shed_update), on_update = std::move(on_update),
          has_ended = false](const Result<StatusUpdate>& update) mutable {
    if (!on_update || std::exchange(has_ended, true)) return;
    on_update(update && update->at_risk ? Result<StatusUpdate>(shed_update) : update);
  };
}

ReadRequest MakeReadRequest(const CoflowSpec& spec, std::vector<FlowId> flow_ids,
                            const ReadOptions& options) {
  return {.spec = spec,
          .flow_ids = std::move(flow_ids),
          .allow_unknown_status = options.allow_unknown_status,
          .map_files = options.use_readers};
}

Result<ReadResult> ConvertToReaders(Result<ReadResult> result) {
  if (!result) return result;
  const size_t count = result->flows.size();
  Result<> reserved = CatchAllocationFailure([&] {
    return ipc::ReserveObjectBytes(count * sizeof(FlowReader)).map([&](const MemoryReservation&) {
      result->readers.reserve(count);
    });
  });
  if (!reserved) return tl::unexpected(std::move(reserved.error()));
  for (ReceivedFlow& flow : std::exchange(result->flows, {}))
    result->readers.emplace_back(std::move(flow));
  return result;
}

}  // namespace

template <typename T>
void Client::Impl::Submit(ClientRequest&& request, Callback<T> callback) {
  connection->Submit(std::move(request), MakeHandler(SerializeCallback(std::move(callback))));
}

template <typename T>
Result<T> Client::Impl::Call(ClientRequest&& request) {
  return WaitForResult<T>([&](Callback<T> callback) {
    connection->Submit(std::move(request), MakeHandler(std::move(callback)));
  });
}

Result<std::unique_ptr<Client>> Client::Impl::Connect(const std::filesystem::path& socket_path,
                                                      const ClientOptions& options,
                                                      std::shared_ptr<LocalNode> local_node) {
  for (const auto& [name, timeout] : {std::pair("reconnect_timeout", options.reconnect_timeout),
                                      std::pair("drain_timeout", options.drain_timeout)}) {
    if (timeout >= Duration::zero() && timeout <= kMaxTimeout) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{} must be 0 to 24 h, got {} ns", name,
                     timeout.count());
  }
  if (options.event_loop->GetDispatcher()->IsInherited()) return tl::unexpected(MakeForkError());
  auto connection =
      DaemonConnection::Open(socket_path, options.event_loop->GetDispatcher(), options, local_node);
  if (!connection) return tl::unexpected(connection.error());
  auto impl = std::make_unique<Impl>();
  impl->event_loop = options.event_loop;
  impl->drain_timeout = options.drain_timeout;
  impl->local_node = std::move(local_node);
  impl->connection = std::move(*connection);
  return std::unique_ptr<Client>(new Client(std::move(impl)));
}

Result<std::unique_ptr<Client>> Client::Connect(const std::filesystem::path& socket_path,
                                                const ClientOptions& options) {
  auto event_loop = options.event_loop ? options.event_loop : CreateEventLoop();
  if (!event_loop) return tl::unexpected(event_loop.error());
  ClientOptions effective_options = options;
  effective_options.event_loop = std::move(*event_loop);
  return Impl::Connect(ipc::ResolveSocketPath(socket_path), effective_options, nullptr);
}

Client::Client(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Client::~Client() {
  if (impl_->connection->GetDispatcher().IsInherited()) {
    std::ignore = impl_.release();
    return;
  }
  impl_->Close();
}

void Client::RunAt(Time time, std::function<void()> callback) {
  if (callback) impl_->connection->RunAt(time, SerializeCallback(std::move(callback)));
}

HostId Client::GetHostId() const { return impl_->connection->GetHostId(); }

Result<std::vector<HostInfo>> Client::ListHosts() {
  if (impl_->connection->GetDispatcher().IsInherited()) return tl::unexpected(MakeForkError());
  if (impl_->local_node) return impl_->local_node->ListHosts();
  if (EventDispatcher::IsInCallback()) return MakeBlockingCallError();
  const auto text = impl_->connection->ExecuteAdminQuery(AdminCommand::kListHosts);
  if (!text) return tl::unexpected(text.error());
  try {
    std::vector<HostInfo> hosts;
    const auto document = nlohmann::json::parse(*text);
    for (const auto& host : document.at("hosts")) {
      hosts.push_back({host.at("id").get<HostId>(), host.at("name").get<std::string>()});
    }
    return hosts;
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kInternal, "malformed host list: {}", error.what());
  }
}

Result<CoflowSpec> Client::CreateSpec(const CoflowOptions& options) const {
  const Time now = Clock::now();
  Result<CoflowSpec> spec = impl_->connection->GetIdentity().and_then(
      [&](const LeadIdentity& identity) { return BuildSpec(options, identity, now); });
  if (spec)
    spec->is_shed = impl_->connection->GetAdmissionGate().ShouldShed(*spec, options.flows, now);
  return spec;
}

Result<> Client::Open(const CoflowSpec& spec, std::vector<ExpectedFlow> flows) {
  return impl_->Call<void>(OpenRequest{spec, std::move(flows), false});
}

void Client::AllowConcurrentNotices() { impl_->connection->AllowConcurrentNotices(); }

void Client::OpenWithoutWatchAsync(const CoflowSpec& spec, std::vector<ExpectedFlow> flows,
                                   Callback<> on_result) {
  impl_->Submit(OpenRequest{spec, std::move(flows), false}, std::move(on_result));
}

void Client::OpenAsync(const CoflowSpec& spec, std::vector<ExpectedFlow> flows,
                       Callback<StatusUpdate> on_update) {
  if (spec.is_shed)
    on_update = WrapShedWatch(MakeShedUpdate(spec.lead, flows), std::move(on_update));
  impl_->Submit(OpenRequest{spec, std::move(flows), true}, std::move(on_update));
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): callers hand the source over.
std::future<Result<>> Client::Send(const CoflowSpec& spec, FlowId flow_id, FlowSource source,
                                   HostId receiver) {
  return StartFuture<void>([&](Callback<> callback) {
    impl_->StartSend(spec, flow_id, source.impl_.get(), receiver, std::move(callback));
  });
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): callers hand the source over.
void Client::SendAsync(const CoflowSpec& spec, FlowId flow_id, FlowSource source, HostId receiver,
                       Callback<> on_result) {
  impl_->StartSend(spec, flow_id, source.impl_.get(), receiver,
                   SerializeCallback(std::move(on_result)));
}

void Client::Impl::StartSend(const CoflowSpec& spec, FlowId flow_id,
                             const FlowSource::Impl* content, HostId receiver,
                             Callback<> on_result) const {
  if (content != nullptr && content->payload) {
    // The node would give the same error, but only after it has read the bytes.
    if (spec.is_shed) {
      return connection->Reject(MakeHandler(std::move(on_result)), MakeShedError(spec));
    }
    connection->Submit(SendRequest{spec, flow_id, receiver, content->checksum, *content->payload},
                       MakeHandler(std::move(on_result)));
    return;
  }
  connection->Reject(MakeHandler(std::move(on_result)),
                     content != nullptr ? content->payload.error()
                                        : Error{ErrorCode::kInvalidArgument,
                                                "source is default-constructed or moved from"});
}

void Client::Watch(const CoflowSpec& spec, Callback<StatusUpdate> on_update) {
  if (spec.is_shed) on_update = WrapShedWatch(MakeShedUpdate(), std::move(on_update));
  impl_->Submit(WatchRequest{spec}, std::move(on_update));
}

Result<StatusUpdate> Client::Wait(const CoflowSpec& spec) {
  return WaitForResult<StatusUpdate>([&](Callback<StatusUpdate> callback) {
    const auto on_update = [spec, callback = std::move(callback)](Result<StatusUpdate> update) {
      if (!update || IsFinalUpdate(spec, *update)) callback(std::move(update));
    };
    impl_->connection->Submit(WatchRequest{spec}, MakeHandler<StatusUpdate>(on_update),
                              /*needs_notice=*/false);
  });
}

Result<> FlowReader::ReadBytes(uint64_t offset, std::span<std::byte> destination) const {
  if (offset > GetSize() || destination.size() > GetSize() - offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "offset {} and size {} exceed flow {}, which has {} bytes", offset,
                     destination.size(), GetId(), GetSize());
  }
  return ipc::CopyVerifiedBytes(flow_.bytes, flow_.owner, offset, destination)
      .map_error([&](const Error& error) {
        return MakeError(error.code, "flow {}: {}", GetId(), error.message).value();
      });
}

Result<ReadResult> Client::Read(const CoflowSpec& spec, std::vector<FlowId> flow_ids,
                                const ReadOptions& options) {
  auto result = impl_->Call<ReadResult>(MakeReadRequest(spec, std::move(flow_ids), options));
  if (options.use_readers) return ConvertToReaders(std::move(result));
  return result;
}

void Client::ReadAsync(const CoflowSpec& spec, std::vector<FlowId> flow_ids,
                       Callback<ReadResult> on_read, const ReadOptions& options) {
  const bool has_callback = on_read != nullptr;
  const auto abandon_read =
      impl_->StartRead(spec, std::move(flow_ids), std::move(on_read), options);
  if (!has_callback) abandon_read();
}

std::function<void()> Client::Impl::StartRead(const CoflowSpec& spec, std::vector<FlowId> flow_ids,
                                              Callback<ReadResult> on_read,
                                              const ReadOptions& options) const {
  if (options.use_readers && on_read) {
    on_read = [on_read = std::move(on_read)](Result<ReadResult> result) {
      on_read(ConvertToReaders(std::move(result)));
    };
  }
  // `on_read` may destroy the client before Submit returns.
  const std::weak_ptr weak_connection = connection;
  const uint64_t request_id =
      connection->Submit(MakeReadRequest(spec, std::move(flow_ids), options),
                         MakeHandler(SerializeCallback(std::move(on_read))));
  return [weak_connection, request_id] {
    if (const auto owner = weak_connection.lock()) owner->Continue(request_id, StopRequest{});
  };
}

Result<> Client::Release(const CoflowSpec& spec, std::vector<FlowId> flow_ids) {
  return impl_->Call<void>(ReleaseRequest{spec, std::move(flow_ids), true});
}

void Client::ReleaseAsync(const CoflowSpec& spec, std::vector<FlowId> flow_ids,
                          Callback<> on_result, bool force_sync) {
  impl_->Submit(ReleaseRequest{spec, std::move(flow_ids), force_sync}, std::move(on_result));
}

Result<> Client::MoveReceiver(const CoflowSpec& spec, HostId from_host, HostId to_host) {
  return impl_->Call<void>(MoveRequest{spec, from_host, to_host});
}

void Client::MoveReceiverAsync(const CoflowSpec& spec, HostId from_host, HostId to_host,
                               Callback<> on_result) {
  impl_->Submit(MoveRequest{spec, from_host, to_host}, std::move(on_result));
}

Result<StatusUpdate> Client::Cancel(const CoflowSpec& spec) {
  return impl_->Call<StatusUpdate>(CancelRequest{spec});
}

void Client::CancelAsync(const CoflowSpec& spec, Callback<StatusUpdate> on_result) {
  impl_->Submit(CancelRequest{spec}, std::move(on_result));
}

Result<StatusUpdate> Client::GetStatus(const CoflowSpec& spec) {
  return impl_->Call<StatusUpdate>(StatusRequest{spec});
}

void Client::GetStatusAsync(const CoflowSpec& spec, Callback<StatusUpdate> on_result) {
  impl_->Submit(StatusRequest{spec}, std::move(on_result));
}

Result<std::vector<CoflowReport>> Client::ListCoflows(std::optional<CoflowId> id) {
  return FindCoflows({.id = id});
}

Result<std::vector<CoflowReport>> Client::FindCoflows(const CoflowFilter& filter) {
  CoflowFilter clamped_filter = filter;
  if (filter.min_age)
    clamped_filter.min_age = std::clamp(*filter.min_age, -kMaxEncodedDuration, kMaxEncodedDuration);
  std::vector<CoflowReport> reports;
  for (std::optional<uint64_t> key = 0; key;) {
    auto page = impl_->Call<ReportList>(ListRequest{clamped_filter, *key});
    if (!page) return tl::unexpected(std::move(page.error()));
    std::ranges::move(page->reports, std::back_inserter(reports));
    key = page->next_key;
  }
  std::ranges::stable_sort(reports, {}, [](const CoflowReport& report) { return report.spec.id; });
  return reports;
}

Result<std::vector<CoflowReport>> Client::ReleaseCoflows(CoflowFilter filter) {
  // The releases of a batch share a sync.
  constexpr size_t kBatchSize = 256;
  filter.min_age = filter.min_age.value_or(Duration::zero());
  auto reports = FindCoflows(filter);
  for (size_t index = 0; reports && index < reports->size();) {
    std::vector<std::future<Result<>>> results;
    for (; results.size() < kBatchSize && index < reports->size(); ++index) {
      const auto promise = std::make_shared<std::promise<Result<>>>();
      results.push_back(promise->get_future());
      ReleaseAsync((*reports)[index].spec, {},
                   [promise](Result<> result) { promise->set_value(std::move(result)); },
                   /*force_sync=*/true);
    }
    for (auto& result : results) {
      if (auto released = result.get(); !released)
        return tl::unexpected(std::move(released.error()));
    }
  }
  return reports;
}

}  // namespace coflow
