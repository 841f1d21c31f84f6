#include "gather.h"

#include "base/error.h"
#include "borrowed_buffer.h"
#include "request_queue.h"

namespace coflow::python {
namespace {

// From this size on, borrowing a `bytes` object is cheaper than copying it.
constexpr size_t kMinBorrowedBytes = 16 << 10;

Buffer ConvertBuffer(py::handle data) {
  if (PyBytes_Check(data.ptr())) {
    const std::string_view text(PyBytes_AS_STRING(data.ptr()), PyBytes_GET_SIZE(data.ptr()));
    if (text.size() < kMinBorrowedBytes) return text;
    ReleaseReturnedBuffers();
    BorrowedBuffer borrowed = BorrowBuffer(data, [] {});
    return Buffer::Borrow(borrowed.bytes, std::move(borrowed.owner));
  }
  // Any other object may change as soon as the call returns.
  Buffer copy = BorrowBuffer(data, [] {}).bytes;
  ReleaseReturnedBuffers();
  return copy;
}

py::bytes ConvertToBytes(const Buffer& buffer) {
  return {buffer.GetText().data(), buffer.GetText().size()};
}

// One object, which Reply.timing unpacks only if the job asks for it. An unknown time is -1.
py::bytes PackTiming(const ReplyTiming& timing) {
  const auto convert = [](std::optional<Duration> time) { return time ? time->count() : -1; };
  const std::array<int64_t, 8> fields{convert(timing.request_delay), convert(timing.network_time),
                                      convert(timing.host_delay),    convert(timing.queue_time),
                                      convert(timing.handler_time),  convert(timing.callback_delay),
                                      timing.attempt_count,          timing.retry_count};
  return {reinterpret_cast<const char*>(fields.data()), sizeof fields};
}

// Refuses a long iterable before it has consumed all of it.
template <typename Converter>
auto ConvertElements(std::string_view name, py::handle iterable, size_t max_count,
                     Converter convert) {
  std::vector<decltype(convert(iterable))> elements;
  for (const py::handle element : iterable) {
    if (elements.size() == max_count) {
      RaiseError({ErrorCode::kInvalidArgument,
                  fmt::format("{} must have at most {} elements, got more", name, max_count)});
    }
    elements.push_back(convert(element));
  }
  return elements;
}

HostId ConvertHost(std::string_view name, py::handle replica) {
  const Py_ssize_t id =
      PyIndex_Check(replica.ptr()) != 0 ? PyNumber_AsSsize_t(replica.ptr(), nullptr) : -1;
  if (id >= 0 && id < kUnknownHost) return static_cast<HostId>(id);
  PyErr_Clear();
  RaiseError(
      {ErrorCode::kInvalidArgument, fmt::format("{} must be a host id from 0 to {}, got {}", name,
                                                kUnknownHost - 1, std::string(py::repr(replica)))});
}

HostId ConvertReplica(py::handle replica) { return ConvertHost("a replica in shards", replica); }

uint64_t ConvertShardId(py::handle shard_id) {
  const auto integer = py::reinterpret_steal<py::object>(PyNumber_Index(shard_id.ptr()));
  const uint64_t id = integer ? PyLong_AsUnsignedLongLong(integer.ptr()) : 0;
  if (PyErr_Occurred() == nullptr) return id;
  PyErr_Clear();
  RaiseError({ErrorCode::kInvalidArgument,
              fmt::format("an element of shard_ids must be an integer from 0 to 2**64 - 1, got {}",
                          std::string(py::repr(shard_id)))});
}

std::vector<HostId> ConvertShard(py::handle shard) {
  if (Py_TYPE(shard.ptr())->tp_iter == nullptr || PyUnicode_Check(shard.ptr()))
    return {ConvertReplica(shard)};
  return ConvertElements("a shard's list of replicas", shard, kMaxReplicaCount, ConvertReplica);
}

GatherOptions BuildGatherOptions(std::string service, py::handle shards, py::handle request,
                                 py::handle shard_requests, int64_t timeout_ns,
                                 uint32_t min_reply_count, const Request* parent,
                                 std::optional<uint32_t> service_owner_uid, uint32_t weight,
                                 CoflowId id, int64_t expected_handler_time_ns,
                                 uint32_t required_reply_count, Metadata metadata,
                                 py::handle shard_ids, std::optional<std::string> version,
                                 py::handle preferred_hosts) {
  GatherOptions options{.service = std::move(service),
                        .timeout = Duration(timeout_ns),
                        .min_reply_count = min_reply_count,
                        .parent = parent,
                        .service_owner_uid = service_owner_uid,
                        .weight = weight,
                        .id = id,
                        .expected_handler_time = Duration(expected_handler_time_ns),
                        .required_reply_count = required_reply_count,
                        .metadata = std::move(metadata),
                        .version = std::move(version)};
  options.shard_ids = ConvertShardIds(shard_ids);
  options.preferred_hosts = ConvertElements(
      "preferred_hosts", preferred_hosts, kMaxShardCount,
      [](py::handle host) { return ConvertHost("an element of preferred_hosts", host); });
  options.request = ConvertBuffer(request);
  options.shards = ConvertElements("shards", shards, kMaxShardCount, ConvertShard);
  options.shard_requests =
      ConvertElements("shard_requests", shard_requests, kMaxShardCount, ConvertBuffer);
  return options;
}

ErrorCode FindErrorCode(std::string_view name) {
  auto code = ErrorCode::kInvalidArgument;
  while (code != ErrorCode::kInternal && GetName(code) != name) {
    code = static_cast<ErrorCode>(static_cast<int>(code) + 1);
  }
  return code;
}

OperationRef StartDrain(const std::shared_ptr<RequestQueue>& queue, int64_t timeout_ns) {
  const Time deadline = Clock::now() + Duration(timeout_ns);
  queue->Retire(deadline);
  return StartInThread([queue, deadline] {
    queue->WaitUntilDrained(deadline);
    return Result<>();
  });
}

void DefineRequest(py::module_& module) {
  py::class_<Request>(module, "Request")
      .def_property_readonly(
          "payload", [](const Request& request) { return ConvertToBytes(request.GetPayload()); })
      .def_property_readonly("shard_index", &Request::GetShardIndex)
      .def_property_readonly("shard_id", &Request::GetShardId)
      .def_property_readonly("version", &Request::GetVersion)
      .def_property_readonly("metadata",
                             [](const Request& request) {
                               py::list pairs;
                               for (const auto& [key, value] : request.GetMetadata()) {
                                 pairs.append(py::make_tuple(py::bytes(key), py::bytes(value)));
                               }
                               return pairs;
                             })
      .def_property_readonly("deadline",
                             [](const Request& request) {
                               return ConvertToSeconds(request.GetDeadline().time_since_epoch());
                             })
      .def_property_readonly("coflow_id", &Request::GetCoflowId)
      .def_property_readonly("caller_host", &Request::GetCallerHost)
      .def_property_readonly("caller_uid", &Request::GetCallerUid)
      .def("is_cancelled", &Request::IsCancelled)
      .def("watch_cancellation",
           [](const Request& request) {
             auto operation = std::make_shared<Operation>();
             request.AddCancelCallback([operation] { operation->AddReply({}); });
             return operation;
           })
      .def("reply", [](const Request& request,
                       py::handle payload) { request.Reply(ConvertBuffer(payload)); })
      .def("fail", [](const Request& request, std::string_view code, std::string message) {
        request.Fail({FindErrorCode(code), std::move(message)});
      });
}

}  // namespace

std::vector<uint64_t> ConvertShardIds(py::handle shard_ids) {
  return ConvertElements("shard_ids", shard_ids, kMaxShardCount, ConvertShardId);
}

StartedGather StartGather(Client& client, const GatherOptions& options, bool copies_payloads) {
  const auto events = std::make_shared<Operation>();
  const auto outcome = std::make_shared<Operation>();
  GatherHandle handle = client.GatherAsync(
      options,
      [=](Reply reply) {
        events->AddReply(ShardReply{std::move(reply), copies_payloads});
      },
      [events, outcome](const Result<GatherUpdate>& update) {
        events->AddReply(ConvertResult(update));
        if (!update || IsTerminal(update->status)) outcome->AddReply(ConvertResult(update));
      });
  return {events, outcome, std::move(handle)};
}

py::object ConvertShardReply(const ShardReply& shard_reply) {
  const Reply& reply = shard_reply.value;
  const py::object payload =
      shard_reply.copies_payload
          ? py::object(ConvertToBytes(reply.payload))
          : py::memoryview(py::cast(ReceivedFlow{
                .bytes = reply.payload, .owner = std::make_shared<Buffer>(reply.payload)}));
  return py::make_tuple(py::make_tuple(reply.shard_index, reply.host, payload,
                                       reply.error ? CreateException(*reply.error) : py::none()),
                        PackTiming(reply.GetTiming()));
}

py::object ConvertGatherUpdate(const GatherUpdate& update) {
  return py::make_tuple(GetName(update.status), update.at_risk, GetName(update.miss_reason),
                        ConvertToSeconds(update.deadline.time_since_epoch()), update.reply_count,
                        update.absent_shards, update.version);
}

void DefineGatherTypes(py::module_& module) {
  DefineRequest(module);
  py::class_<RequestQueue, std::shared_ptr<RequestQueue>>(module, "RequestQueue")
      .def("fileno", &RequestQueue::GetFileDescriptor)
      .def("count_requests", &RequestQueue::CountRequests)
      .def("take_request", &RequestQueue::TakeRequest)
      .def("finish_handler", &RequestQueue::FinishHandler)
      .def("drain", &StartDrain)
      .def("get_version", &RequestQueue::GetVersion)
      .def("is_closed", &RequestQueue::IsClosed);
  // The caller keeps `parent` alive until it has started the gather.
  py::class_<GatherOptions>(module, "GatherOptions").def(py::init(&BuildGatherOptions));
  py::class_<StartedGather>(module, "StartedGather")
      .def_readonly("events", &StartedGather::events)
      .def_readonly("outcome", &StartedGather::outcome)
      .def("cancel", [](const StartedGather& gather) { gather.handle.Cancel(); });
}

}  // namespace coflow::python
