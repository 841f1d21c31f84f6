// The C API, over the public C++ client.
#include <algorithm>
#include <cstring>

#include "base/spec.h"
#include "capi/call.h"
#include "client/client_impl.h"
#include "client/event_loop.h"

struct coflow_send {  // NOLINT(readability-identifier-naming)
  std::future<coflow::Result<>> result;
};

namespace coflow {
namespace {

static_assert(COFLOW_UNKNOWN_HOST == kUnknownHost);
static_assert(COFLOW_ERROR_INVALID_ARGUMENT == static_cast<int>(ErrorCode::kInvalidArgument));
static_assert(COFLOW_ERROR_MISSED == static_cast<int>(ErrorCode::kMissed));
static_assert(COFLOW_ERROR_INTERNAL == static_cast<int>(ErrorCode::kInternal));
static_assert(COFLOW_STATUS_MISSED == static_cast<int>(Status::kMissed));
static_assert(sizeof(coflow_update) == 24, "programs allocate it, so its size is fixed");

struct OwnedReportList : coflow_report_list {
  std::vector<coflow_report> storage;
};

struct OwnedReadResult : coflow_read_result {
  ReadResult source;
  std::vector<coflow_flow> flow_views;
};

// RunCall for a `body` that takes the client and the decoded spec.
template <typename Body>
coflow_error RunSpecCall(coflow_client* client, const char* spec, RequiredArguments arguments,
                         Body body) {
  const auto run_body = [&] {
    return DecodeSpec(spec).and_then(
        [&](const CoflowSpec& decoded) { return body(*client->client, decoded); });
  };
  const coflow_error error =
      RunCall({{"client", client}, {"spec", spec}}, [] { return Result<>(); });
  return error != COFLOW_OK ? error : RunCall(arguments, run_body);
}

Result<std::vector<ExpectedFlow>> ConvertFlows(const coflow_expected_flow* flows, size_t count) {
  return ValidateCount("flow_count", count, kMaxFlowCount).map([&] {
    std::vector<ExpectedFlow> converted;
    converted.reserve(count);
    for (const coflow_expected_flow& flow : std::span(flows, count)) {
      converted.push_back({.id = flow.id, .receiver = flow.receiver, .sender = flow.sender});
    }
    return converted;
  });
}

Result<std::vector<FlowId>> ConvertFlowIds(const uint64_t* flow_ids, size_t count) {
  return ValidateCount("flow_id_count", count, kMaxFlowCount).map([&] {
    return std::vector<FlowId>(flow_ids, flow_ids + count);
  });
}

coflow_update ConvertUpdate(const CoflowSpec& spec, const StatusUpdate& update) {
  return {.status = static_cast<coflow_status>(update.status),
          .miss_reason = static_cast<coflow_miss_reason>(update.miss_reason),
          .deadline_ns = update.deadline ? update.deadline->time_since_epoch().count() : -1,
          .at_risk = update.at_risk,
          .finished_late = update.finished_late,
          .is_final = IsFinalUpdate(spec, update),
          .unreachable_host = update.unreachable_host};
}

coflow_read_result* ConvertReadResult(ReadResult source) {
  auto owned = std::make_unique<OwnedReadResult>();
  owned->source = std::move(source);
  for (const ReceivedFlow& flow : owned->source.flows) {
    owned->flow_views.push_back({flow.id, flow.bytes.data(), flow.bytes.size()});
  }
  for (const FlowReader& reader : owned->source.readers) {
    owned->flow_views.push_back({reader.GetId(), nullptr, reader.GetSize()});
  }
  const std::optional<Status> status = owned->source.status;
  owned->status = status ? static_cast<coflow_status>(*status) : COFLOW_STATUS_UNKNOWN;
  owned->flows = owned->flow_views.data();
  owned->flow_count = owned->flow_views.size();
  owned->missing_flow_ids = owned->source.missing_flows.data();
  owned->missing_flow_count = owned->source.missing_flows.size();
  return owned.release();
}

coflow_report ConvertReport(const CoflowReport& source) {
  coflow_report report{.update = ConvertUpdate(source.spec, source.update),
                       .coflow_id = source.spec.id,
                       .received_bytes = source.received_bytes,
                       .age_ns = source.age ? source.age->count() : -1,
                       .owner_uid = source.spec.owner_uid};
  EncodeSpec(source.spec).copy(report.spec.text, sizeof(report.spec.text) - 1);
  if (source.outcome_unknown) report.update.status = COFLOW_STATUS_UNKNOWN;
  return report;
}

template <typename Method>
coflow_error RunFilterCall(coflow_client* handle, const coflow_filter* source,
                           coflow_report_list** list, Method method) {
  return RunCall({{"client", handle}, {"filter", source}, {"list", list}}, [&] {
    CoflowFilter filter{.is_running_only = source->is_running_only != 0};
    if (source->coflow_id != nullptr) filter.id = *source->coflow_id;
    if (source->owner_uid != nullptr) filter.owner_uid = *source->owner_uid;
    if (source->min_age_ns != 0) filter.min_age = Duration(source->min_age_ns);
    if (source->min_age_ns < 0) {
      return Result<>(MakeError(ErrorCode::kInvalidArgument,
                                "min_age_ns must not be negative, got {}", source->min_age_ns));
    }
    return std::invoke(method, *handle->client, filter).map([&](const auto& reports) {
      auto owned = std::make_unique<OwnedReportList>();
      std::ranges::transform(reports, std::back_inserter(owned->storage), ConvertReport);
      owned->reports = owned->storage.data();
      owned->report_count = owned->storage.size();
      *list = owned.release();
    });
  });
}

template <typename SourceFactory>
coflow_error RunSendCall(coflow_client* handle, const char* text, FlowId flow_id, HostId receiver,
                         RequiredArgument source_argument, coflow_send** send,
                         SourceFactory create_source) {
  return RunSpecCall(
      handle, text, {source_argument, {"send", send}}, [&](Client& client, const CoflowSpec& spec) {
        return create_source().map([&](FlowSource source) {
          *send = new coflow_send{client.Send(spec, flow_id, std::move(source), receiver)};
        });
      });
}

coflow_error RunUpdateCall(coflow_client* handle, const char* text, coflow_update* output,
                           Result<StatusUpdate> (Client::*method)(const CoflowSpec&)) {
  return RunSpecCall(
      handle, text, {{"update", output}}, [&](Client& client, const CoflowSpec& spec) {
        return (client.*method)(spec).map(
            [&](const StatusUpdate& update) { *output = ConvertUpdate(spec, update); });
      });
}

}  // namespace

}  // namespace coflow

using coflow::Client;
using coflow::CoflowSpec;
using coflow::ErrorCode;
using coflow::FlowSource;
using coflow::MakeError;
using coflow::Result;
using coflow::RunCall;
using coflow::RunSpecCall;

const char* coflow_get_version(void) { return COFLOW_VERSION; }

coflow_error coflow_connect(const char* socket_path, coflow_client** client) {
  return RunCall({{"client", client}}, [&] {
    return Client::Connect(socket_path != nullptr ? socket_path : "")
        .map([&](std::unique_ptr<Client> connected) {
          *client = new coflow_client{std::move(connected)};
        });
  });
}

coflow_error coflow_start_embedded(const char* cluster_file, const char* host,
                                   const char* data_directory, const char* socket_path,
                                   coflow_client** client) {
  return RunCall({{"cluster_file", cluster_file}, {"host", host}, {"client", client}}, [&] {
    return Client::StartEmbedded({.cluster_file = cluster_file,
                                  .host = host,
                                  .data_directory = data_directory != nullptr ? data_directory : "",
                                  .socket_path = socket_path != nullptr ? socket_path : ""})
        .map([&](std::unique_ptr<Client> started) {
          *client = new coflow_client{std::move(started)};
        });
  });
}

coflow_error coflow_join_cluster(const coflow_join_options* options, coflow_client** client) {
  return RunCall({{"options", options}, {"client", client}}, [&] {
    const auto copy_text = [](const char* text) {
      return std::string(text != nullptr ? text : "");
    };
    return Client::JoinCluster(
               {copy_text(options->seeds), copy_text(options->key_file), copy_text(options->name),
                copy_text(options->rack), copy_text(options->zone),
                copy_text(options->bind_address), copy_text(options->address), options->link_mbps,
                copy_text(options->metrics_address), copy_text(options->socket_path)})
        .map([&](std::unique_ptr<Client> started) {
          *client = new coflow_client{std::move(started)};
        });
  });
}

void coflow_close_client(coflow_client* client) { delete client; }

void coflow_shut_down_client(coflow_client* client) {
  if (client == nullptr) return;
  Client::Impl& impl = Client::Impl::Get(*client->client);
  if (!impl.connection->GetDispatcher().IsInherited()) impl.Close();
}

coflow_error coflow_allow_concurrent_notices(coflow_client* client) {
  return RunCall({{"client", client}}, [&] {
    client->client->AllowConcurrentNotices();
    return Result<>();
  });
}

coflow_error coflow_get_host_id(coflow_client* client, uint16_t* host_id) {
  return RunCall({{"client", client}, {"host_id", host_id}}, [&] {
    *host_id = client->client->GetHostId();
    return Result<>();
  });
}

coflow_error coflow_find_host(coflow_client* client, const char* name, uint16_t* host_id) {
  return RunCall({{"client", client}, {"name", name}, {"host_id", host_id}}, [&] {
    return client->client->ListHosts().and_then([&](const auto& hosts) -> Result<> {
      const auto host = std::ranges::find(hosts, name, &coflow::HostInfo::name);
      if (host == hosts.end()) {
        return MakeError(ErrorCode::kNotFound, "name must be a host of the cluster, got {:?}",
                         std::string_view(name));
      }
      *host_id = host->id;
      return {};
    });
  });
}

coflow_error coflow_create_spec(coflow_client* client, uint64_t coflow_id, int64_t timeout_ns,
                                uint32_t weight, uint32_t flags, const coflow_expected_flow* flows,
                                size_t flow_count, coflow_spec* spec) {
  return coflow_create_spec_with_retention(client, coflow_id, timeout_ns, weight, flags, 0, flows,
                                           flow_count, spec);
}

coflow_error coflow_create_spec_with_retention(coflow_client* client, uint64_t coflow_id,
                                               int64_t timeout_ns, uint32_t weight, uint32_t flags,
                                               int64_t retention_seconds,
                                               const coflow_expected_flow* flows, size_t flow_count,
                                               coflow_spec* spec) {
  constexpr uint32_t kIgnoredFlag = 2;  // Programs that were built before 0.5.0 may pass it.
  return RunCall(
      {{"client", client}, {"flows", flows, flow_count > 0}, {"spec", spec}}, [&]() -> Result<> {
        if ((flags & ~(COFLOW_FINISH_LATE | COFLOW_RECOMPUTABLE | kIgnoredFlag)) != 0) {
          return MakeError(
              ErrorCode::kInvalidArgument,
              "flags may contain only COFLOW_FINISH_LATE and COFLOW_RECOMPUTABLE, got {:#x}",
              flags);
        }
        return coflow::ConvertFlows(flows, flow_count)
            .and_then([&](std::vector<coflow::ExpectedFlow> converted) {
              return client->client->CreateSpec(
                  {.id = coflow_id,
                   .timeout = coflow::Duration(timeout_ns),
                   .weight = weight,
                   .finish_late = (flags & COFLOW_FINISH_LATE) != 0,
                   .flows = std::move(converted),
                   .retention = std::chrono::seconds(retention_seconds),
                   .recomputable = (flags & COFLOW_RECOMPUTABLE) != 0});
            })
            .map([&](const CoflowSpec& created) {
              *spec = {};
              coflow::EncodeSpec(created).copy(spec->text, sizeof(spec->text) - 1);
            });
      });
}

coflow_error coflow_open(coflow_client* client, const char* spec, const coflow_expected_flow* flows,
                         size_t flow_count) {
  return RunSpecCall(client, spec, {{"flows", flows, flow_count > 0}},
                     [&](Client& connection, const CoflowSpec& decoded) {
                       return coflow::ConvertFlows(flows, flow_count).and_then([&](auto converted) {
                         return connection.Open(decoded, std::move(converted));
                       });
                     });
}

coflow_error coflow_send_bytes(coflow_client* client, const char* spec, uint64_t flow_id,
                               uint16_t receiver, const void* data, size_t size,
                               coflow_send** send) {
  return coflow::RunSendCall(client, spec, flow_id, receiver, {"data", data, size > 0}, send, [&] {
    return coflow::ValidateCount("size", size, coflow::kMaxFlowBytes).map([&] {
      return FlowSource::Copy({static_cast<const std::byte*>(data), size});
    });
  });
}

coflow_error coflow_send_file(coflow_client* client, const char* spec, uint64_t flow_id,
                              uint16_t receiver, const char* path, coflow_send** send) {
  return coflow::RunSendCall(client, spec, flow_id, receiver, {"path", path}, send,
                             [&] { return FlowSource::OpenFile(path); });
}

coflow_error coflow_send_file_range(coflow_client* client, const char* spec, uint64_t flow_id,
                                    uint16_t receiver, const char* path, uint64_t offset,
                                    uint64_t size, coflow_send** send) {
  return coflow::RunSendCall(client, spec, flow_id, receiver, {"path", path}, send,
                             [&] { return FlowSource::OpenFileRange(path, offset, size); });
}

coflow_error coflow_finish_send(coflow_send* send) {
  const std::unique_ptr<coflow_send> owned(send);
  return RunCall({{"send", send}}, [&]() -> Result<> {
    if (coflow::EventDispatcher::IsInCallback() &&
        owned->result.wait_for(coflow::Duration::zero()) != std::future_status::ready) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "a callback must not wait in coflow_finish_send; the send continues");
    }
    return owned->result.get();
  });
}

void coflow_free_send(coflow_send* send) { delete send; }

coflow_error coflow_watch(coflow_client* client, const char* spec, coflow_update_callback callback,
                          void* context) {
  return RunSpecCall(
      client, spec, {{"callback", reinterpret_cast<const void*>(callback)}},
      [&](Client& connection, const CoflowSpec& decoded) {
        connection.Watch(decoded, [=](const Result<coflow::StatusUpdate>& update) {
          if (update) {
            const coflow_update converted = coflow::ConvertUpdate(decoded, *update);
            callback(context, COFLOW_OK, &converted);
          } else {
            callback(context, coflow::ReportError(update.error().code, update.error().message),
                     nullptr);
          }
        });
        return Result<>();
      });
}

coflow_error coflow_wait(coflow_client* client, const char* spec, coflow_update* update) {
  return coflow::RunUpdateCall(client, spec, update, &Client::Wait);
}

coflow_error coflow_get_status(coflow_client* client, const char* spec, coflow_update* update) {
  return coflow::RunUpdateCall(client, spec, update, &Client::GetStatus);
}

coflow_error coflow_cancel(coflow_client* client, const char* spec, coflow_update* update) {
  return coflow::RunUpdateCall(client, spec, update, &Client::Cancel);
}

coflow_error coflow_read(coflow_client* client, const char* spec, const uint64_t* flow_ids,
                         size_t flow_id_count, coflow_read_result** result) {
  return coflow_read_with_flags(client, spec, flow_ids, flow_id_count, 0, result);
}

coflow_error coflow_read_with_flags(coflow_client* client, const char* spec,
                                    const uint64_t* flow_ids, size_t flow_id_count, uint32_t flags,
                                    coflow_read_result** result) {
  return RunSpecCall(
      client, spec, {{"flow_ids", flow_ids, flow_id_count > 0}, {"result", result}},
      [&](Client& connection, const CoflowSpec& decoded) -> Result<> {
        if ((flags & ~(COFLOW_ALLOW_UNKNOWN_STATUS | COFLOW_USE_READERS)) != 0) {
          return MakeError(ErrorCode::kInvalidArgument,
                           "flags may contain only COFLOW_ALLOW_UNKNOWN_STATUS and "
                           "COFLOW_USE_READERS, got {:#x}",
                           flags);
        }
        const coflow::ReadOptions options{
            .allow_unknown_status = (flags & COFLOW_ALLOW_UNKNOWN_STATUS) != 0,
            .use_readers = (flags & COFLOW_USE_READERS) != 0};
        return coflow::ConvertFlowIds(flow_ids, flow_id_count)
            .and_then([&](auto ids) { return connection.Read(decoded, std::move(ids), options); })
            .map([&](coflow::ReadResult read) {
              *result = coflow::ConvertReadResult(std::move(read));
            });
      });
}

coflow_error coflow_read_flow_bytes(const coflow_read_result* result, size_t flow_index,
                                    uint64_t offset, void* destination, size_t size) {
  return coflow::RunCall(
      {{"result", result}, {"destination", destination, size > 0}}, [&]() -> Result<> {
        if (flow_index >= result->flow_count) {
          return MakeError(ErrorCode::kInvalidArgument, "flow_index must be below {}, got {}",
                           result->flow_count, flow_index);
        }
        const coflow::ReadResult& read =
            static_cast<const coflow::OwnedReadResult*>(result)->source;
        const coflow::FlowReader reader = read.readers.empty()
                                              ? coflow::FlowReader(read.flows[flow_index])
                                              : read.readers[flow_index];
        return reader.ReadBytes(offset, {static_cast<std::byte*>(destination), size});
      });
}

void coflow_free_read_result(coflow_read_result* result) {
  delete static_cast<coflow::OwnedReadResult*>(result);
}

coflow_error coflow_release(coflow_client* client, const char* spec, const uint64_t* flow_ids,
                            size_t flow_id_count) {
  return RunSpecCall(
      client, spec, {{"flow_ids", flow_ids, flow_id_count > 0}},
      [&](Client& connection, const CoflowSpec& decoded) {
        return coflow::ConvertFlowIds(flow_ids, flow_id_count).and_then([&](auto ids) {
          return connection.Release(decoded, std::move(ids));
        });
      });
}

coflow_error coflow_move_receiver(coflow_client* client, const char* spec, uint16_t from_host,
                                  uint16_t to_host) {
  return RunSpecCall(client, spec, {}, [&](Client& connection, const CoflowSpec& decoded) {
    return connection.MoveReceiver(decoded, from_host, to_host);
  });
}

coflow_error coflow_find_coflows(coflow_client* client, const coflow_filter* filter,
                                 coflow_report_list** list) {
  return coflow::RunFilterCall(client, filter, list, &Client::FindCoflows);
}

coflow_error coflow_release_coflows(coflow_client* client, const coflow_filter* filter,
                                    coflow_report_list** list) {
  return coflow::RunFilterCall(client, filter, list, &Client::ReleaseCoflows);
}

void coflow_free_report_list(coflow_report_list* list) {
  delete static_cast<coflow::OwnedReportList*>(list);
}
