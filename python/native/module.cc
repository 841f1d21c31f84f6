// coflow._native: starts requests and converts replies. Waiting is left to the Python layer, which
// polls an eventfd; see journal/python-binding.md.
#include <unistd.h>

#include <atomic>
#include <utility>

#include "base/gather_requests.h"
#include "base/spec.h"
#include "borrowed_buffer.h"
#include "client/admin_client.h"
#include "client/client_impl.h"
#include "gather.h"
#include "interpreter.h"
#include "operation.h"
#include "request_queue.h"
#include "string_scatter.h"

namespace coflow::python {
namespace {

using FlowTuples = std::vector<std::tuple<FlowId, HostId, HostId>>;

Callback<StatusUpdate> MakeUpdateCallback(const OperationRef& operation, const CoflowSpec& spec) {
  return [operation, spec](Result<StatusUpdate> update) {
    operation->AddReply(ConvertResult(std::move(update).map([&](StatusUpdate value) {
      const bool is_final = IsFinalUpdate(spec, value);
      return Update{std::move(value), is_final};
    })));
  };
}

std::vector<ExpectedFlow> ConvertFlows(const FlowTuples& tuples) {
  std::vector<ExpectedFlow> flows;
  flows.reserve(tuples.size());
  for (const auto& [id, receiver, sender] : tuples) flows.push_back({id, receiver, sender});
  return flows;
}

// Publishes a send's result once the client has also returned the buffer, so that the caller can
// resize or close the object as soon as it has the result.
struct BufferSend {
  void CompleteStep() {
    if (remaining_step_count.fetch_sub(1) == 1) operation->AddReply(std::move(reply));
  }

  OperationRef operation;
  OperationReply reply;
  std::atomic<int> remaining_step_count = 2;
};

// For a thread that has released the GIL. Only the main thread runs Python's signal handlers.
void RunSignalHandlers() {
  if (gettid() != getpid()) return;
  const py::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

class Connection {
 public:
  explicit Connection(std::shared_ptr<Client> client) : client_(std::move(client)) {
    Client::Impl::Get(*client_).connection->SetInterruptCheck(RunSignalHandlers);
  }
  Connection(Connection&&) = default;

  // The Python layer has drained the services, if it could wait for their handlers.
  void Close() {
    RunWithoutGil([client = std::move(client_), is_inherited = process_id_ != getpid()]() mutable {
      // Other threads can have references, such as the one that has started the node.
      if (client && !is_inherited) {
        Client::Impl::Get(*client).CancelRequests();
        Client::Impl::Get(*client).Close();
      }
      client.reset();
    });
    ReleaseReturnedBuffers();
  }

  [[nodiscard]] HostId GetHostId() const { return GetClient()->GetHostId(); }

  [[nodiscard]] OperationRef ListHosts() const {
    return StartInThread([client = GetClient()] { return client->ListHosts(); });
  }

  // Fails with kResourceExhausted while the daemon cannot write to its disk.
  [[nodiscard]] OperationRef CheckStorage() const {
    return StartInThread([path = Client::Impl::Get(*GetClient()).connection->GetSocketPath()] {
      return CheckDaemonStorage(path);
    });
  }

  [[nodiscard]] CoflowSpec CreateSpec(CoflowId id, int64_t timeout_ns, uint32_t weight,
                                      bool finish_late, int64_t retention_ns,
                                      const FlowTuples& flows, bool recomputable) const {
    return GetValueOrRaise(GetClient()->CreateSpec(
        {id, Duration(timeout_ns), weight, finish_late, ConvertFlows(flows),
         std::chrono::ceil<std::chrono::seconds>(Duration(retention_ns)), recomputable}));
  }

  [[nodiscard]] OperationRef Open(const CoflowSpec& spec, const FlowTuples& flows) const {
    return StartRequest([&](Client& client, const OperationRef& operation) {
      client.OpenWithoutWatchAsync(spec, ConvertFlows(flows), MakeCallback<>(operation));
    });
  }

  [[nodiscard]] OperationRef OpenAndWatch(const CoflowSpec& spec, const FlowTuples& flows) const {
    return StartRequest([&](Client& client, const OperationRef& operation) {
      client.OpenAsync(spec, ConvertFlows(flows), MakeUpdateCallback(operation, spec));
    });
  }

  [[nodiscard]] OperationRef SendBuffer(const CoflowSpec& spec, FlowId flow_id, py::handle data,
                                        HostId receiver) const {
    ReleaseReturnedBuffers();
    const auto send = std::make_shared<BufferSend>();
    BorrowedBuffer buffer = BorrowBuffer(data, [send] { send->CompleteStep(); });
    return StartRequest([&](Client& client, const OperationRef& operation) {
      send->operation = operation;
      client.SendAsync(spec, flow_id, FlowSource::Borrow(buffer.bytes, std::move(buffer.owner)),
                       receiver, [send](Result<> result) {
                         send->reply = ConvertResult(std::move(result));
                         send->CompleteStep();
                       });
    });
  }

  [[nodiscard]] OperationRef SendFile(const CoflowSpec& spec, FlowId flow_id,
                                      const std::string& path, HostId receiver,
                                      std::optional<std::pair<uint64_t, uint64_t>> range) const {
    Result<FlowSource> opened;
    RunWithoutGil([&] {
      opened = range ? FlowSource::OpenFileRange(path, range->first, range->second)
                     : FlowSource::OpenFile(path);
    });
    const FlowSource source = GetValueOrRaise(std::move(opened));
    return StartRequest([&](Client& client, const OperationRef& operation) {
      client.SendAsync(spec, flow_id, source, receiver, MakeCallback<>(operation));
    });
  }

  template <void (Client::*kMethod)(const CoflowSpec&, Callback<StatusUpdate>)>
  [[nodiscard]] OperationRef RequestUpdates(const CoflowSpec& spec) const {
    return StartRequest([&](Client& client, const OperationRef& operation) {
      (client.*kMethod)(spec, MakeUpdateCallback(operation, spec));
    });
  }

  [[nodiscard]] OperationRef Read(const CoflowSpec& spec, std::vector<FlowId> flow_ids,
                                  bool allow_unknown_status, bool use_readers) const {
    return StartRequest([&](Client& client, const OperationRef& operation) {
      operation->on_abandon = Client::Impl::Get(client).StartRead(
          spec, std::move(flow_ids), MakeCallback<ReadResult>(operation),
          {.allow_unknown_status = allow_unknown_status, .use_readers = use_readers});
    });
  }

  [[nodiscard]] OperationRef Release(const CoflowSpec& spec, std::vector<FlowId> flow_ids,
                                     bool force_sync) const {
    return StartRequest([&](Client& client, const OperationRef& operation) {
      client.ReleaseAsync(spec, std::move(flow_ids), MakeCallback<>(operation), force_sync);
    });
  }

  [[nodiscard]] OperationRef MoveReceiver(const CoflowSpec& spec, HostId from_host,
                                          HostId to_host) const {
    return StartRequest([&](Client& client, const OperationRef& operation) {
      client.MoveReceiverAsync(spec, from_host, to_host, MakeCallback<>(operation));
    });
  }

  [[nodiscard]] OperationRef FindCoflows(std::optional<CoflowId> id,
                                         std::optional<uint32_t> owner_uid,
                                         std::optional<int64_t> min_age_ns, bool is_running_only,
                                         bool should_release) const {
    const CoflowFilter filter{id, owner_uid, std::optional<Duration>(min_age_ns), is_running_only};
    return StartInThread([filter, should_release, client = GetClient()] {
      return should_release ? client->ReleaseCoflows(filter) : client->FindCoflows(filter);
    });
  }

  [[nodiscard]] StartedGather Gather(const GatherOptions& options, bool copies_payloads) const {
    StartedGather gather;
    RunWithoutGil(
        [&, client = GetClient()] { gather = StartGather(*client, options, copies_payloads); });
    return gather;
  }

  [[nodiscard]] std::pair<std::shared_ptr<RequestQueue>, OperationRef> Serve(
      std::string service, std::vector<uint32_t> allowed_uids, bool allow_all_users,
      uint32_t thread_count, uint32_t concurrency, py::handle shard_ids, std::string version,
      uint32_t weight) const {
    ServeOptions options{std::move(allowed_uids),    allow_all_users,    thread_count, concurrency,
                         ConvertShardIds(shard_ids), std::move(version), weight};
    // Python starts the threads without waiting for the result.
    if (auto valid = Validate(ServeRequest{service, options}); !valid) RaiseError(valid.error());
    std::shared_ptr<RequestQueue> queue;
    OperationRef registered = StartRequest([&](Client& client, const OperationRef& operation) {
      queue = std::make_shared<RequestQueue>(client, std::move(service), std::move(options),
                                             MakeCallback<>(operation));
    });
    return {std::move(queue), std::move(registered)};
  }

  [[nodiscard]] OperationRef UpdateService(const std::string& service, py::handle shard_ids,
                                           std::optional<std::string> version,
                                           std::optional<uint32_t> weight,
                                           std::optional<std::string> current_version) const {
    ServiceUpdate update{std::nullopt, std::move(version), weight, std::move(current_version)};
    if (!shard_ids.is_none()) update.shard_ids = ConvertShardIds(shard_ids);
    return StartRequest([&](Client& client, const OperationRef& operation) {
      client.UpdateServiceAsync(service, std::move(update), MakeCallback<>(operation));
    });
  }

 private:
  // Even an asynchronous method can block, when the daemon has stopped reading.
  template <typename Function>
  [[nodiscard]] OperationRef StartRequest(Function function) const {
    auto operation = std::make_shared<Operation>();
    RunWithoutGil([&, client = GetClient()] { function(*client, operation); });
    return operation;
  }

  [[nodiscard]] std::shared_ptr<Client> GetClient() const {
    if (process_id_ != getpid()) {
      RaiseError({ErrorCode::kUnavailable, "a client cannot be used after fork; connect again"});
    }
    if (!client_) RaiseError({ErrorCode::kUnavailable, "the client is closed"});
    return client_;
  }

  std::shared_ptr<Client> client_;
  pid_t process_id_ = getpid();
};

struct ReplyConverter {
  py::object operator()(std::monostate /*done*/) const { return py::none(); }

  py::object operator()(const Error& error) const { RaiseError(error); }

  py::object operator()(const Update& update) const {
    const StatusUpdate& value = update.value;
    FlowTuples late_flows;
    for (const ExpectedFlow& flow : value.late_flows) {
      late_flows.emplace_back(flow.id, flow.receiver, flow.sender);
    }
    std::optional<double> deadline;
    if (value.deadline) deadline = ConvertToSeconds(value.deadline->time_since_epoch());
    return py::make_tuple(GetName(value.status), value.at_risk, value.finished_late,
                          GetName(value.miss_reason), deadline, late_flows, update.is_final,
                          value.unreachable_host);
  }

  py::object operator()(const ReadResult& result) const {
    constexpr uint64_t kBytesPerFlow = 1024;
    constexpr uint64_t kBytesPerMissingFlow = 40;
    const uint64_t size = (result.flows.size() + result.readers.size() + 1) * kBytesPerFlow +
                          result.missing_flows.size() * kBytesPerMissingFlow;
    const auto reservation = CatchAllocationFailure([&] { return ipc::ReserveObjectBytes(size); });
    if (!reservation) RaiseError(reservation.error());
    py::dict flows;
    for (const ReceivedFlow& flow : result.flows) {
      flows[py::int_(flow.id)] = py::memoryview(py::cast(flow, py::return_value_policy::copy));
    }
    py::dict readers;
    for (const FlowReader& reader : result.readers) readers[py::int_(reader.GetId())] = reader;
    std::optional<std::string_view> status;
    if (result.status) status = GetName(*result.status);
    return py::make_tuple(status, flows, result.missing_flows, readers);
  }

  py::object operator()(const std::vector<CoflowReport>& reports) const {
    py::list values;
    for (const CoflowReport& report : reports) {
      const Update update{report.update, IsFinalUpdate(report.spec, report.update)};
      values.append(
          py::make_tuple(report.spec, report.outcome_unknown ? py::none() : (*this)(update),
                         report.received_bytes, report.sent_bytes,
                         report.age ? std::optional(ConvertToSeconds(*report.age)) : std::nullopt));
    }
    return values;
  }

  py::object operator()(const std::vector<HostInfo>& hosts) const {
    py::dict host_ids;
    for (const HostInfo& host : hosts) host_ids[DecodeText(host.name)] = host.id;
    return host_ids;
  }

  py::object operator()(const std::shared_ptr<Client>& client) const {
    return py::cast(Connection(client));
  }

  py::object operator()(const ShardReply& reply) const { return ConvertShardReply(reply); }

  py::object operator()(const GatherUpdate& update) const { return ConvertGatherUpdate(update); }
};

void DefineSpec(py::module_& module) {
  const auto decode_spec = [](const std::string& text) {
    return GetValueOrRaise(DecodeSpec(text));
  };
  py::class_<CoflowSpec> spec_class(
      module, "Spec", "Identifies a coflow. str(spec) encodes it, and Spec(text) decodes it.");
  spec_class.attr("__module__") = "coflow";
  spec_class.def(py::init(decode_spec), py::arg("text"))
      .def_readonly("id", &CoflowSpec::id)
      .def_readonly("lead", &CoflowSpec::lead)
      .def_readonly("weight", &CoflowSpec::weight)
      .def_readonly("flow_count", &CoflowSpec::flow_count)
      .def_readonly("recomputable", &CoflowSpec::recomputable)
      .def_readonly("is_shed", &CoflowSpec::is_shed)
      .def_readonly("finish_late", &CoflowSpec::finish_late)
      .def_property_readonly("timeout",
                             [](const CoflowSpec& spec) { return ConvertToSeconds(spec.timeout); })
      .def_readonly("owner_uid", &CoflowSpec::owner_uid)
      .def_property_readonly("retention",
                             [](const CoflowSpec& spec) { return spec.retention.count(); })
      .def("__str__", &EncodeSpec)
      .def("__repr__", [](const CoflowSpec& spec) { return "Spec('" + EncodeSpec(spec) + "')"; })
      .def("__hash__", &ComputeSpecChecksum)
      .def("__eq__", &CoflowSpec::operator==, py::is_operator())
      .def("__reduce__", [](const CoflowSpec& spec) {
        return py::make_tuple(py::type::of<CoflowSpec>(), py::make_tuple(EncodeSpec(spec)));
      });
}

void DefineOperations(py::module_& module) {
  py::class_<ReceivedFlow>(module, "FlowBuffer", py::buffer_protocol())
      .def_buffer([](const ReceivedFlow& flow) {
        static constexpr std::byte kEmpty{};  // A memoryview needs a non-null address.
        const std::byte* data = flow.bytes.empty() ? &kEmpty : flow.bytes.data();
        return py::buffer_info(reinterpret_cast<const uint8_t*>(data),
                               static_cast<py::ssize_t>(flow.bytes.size()));
      });

  py::class_<FlowReader>(module, "FlowReader")
      .def_property_readonly("size", &FlowReader::GetSize)
      .def("read_into", [](const FlowReader& reader, uint64_t offset, const py::buffer& buffer) {
        const py::buffer_info view = buffer.request(/*writable=*/true);
        const std::span destination(static_cast<std::byte*>(view.ptr), view.size);
        Result<> result;
        RunWithoutGil([&] { result = reader.ReadBytes(offset, destination); });
        if (!result) RaiseError(result.error());
      });

  py::class_<Notifier, std::shared_ptr<Notifier>>(module, "Notifier")
      .def(py::init())
      .def("fileno", &Notifier::GetFileDescriptor)
      .def("take_tokens", &Notifier::TakeTokens);

  py::class_<Operation, OperationRef>(module, "Operation")
      .def("subscribe", &Operation::Subscribe)
      .def("abandon",
           [](const Operation& operation) {
             if (operation.on_abandon) RunWithoutGil(operation.on_abandon);
           })
      .def("has_reply",
           [](Operation& operation, size_t index) { return operation.FindReply(index) != nullptr; })
      .def("get_replies",
           [](Operation& operation, size_t index) {
             py::list values;
             // An error is raised only as the first element, so that no value before it is lost.
             for (; const auto reply = operation.FindReply(index); ++index) {
               if (std::holds_alternative<Error>(*reply) && !values.empty()) break;
               values.append(std::visit(ReplyConverter{}, *reply));
             }
             return values;
           })
      .def("get_reply", [](Operation& operation, size_t index) {
        const auto reply = operation.FindReply(index);
        if (!reply) throw py::index_error("reply " + std::to_string(index) + " has not arrived");
        ReleaseReturnedBuffers();
        return std::visit(ReplyConverter{}, *reply);
      });
}

// Every callback of this module adds a reply to an Operation, which is thread-safe.
std::shared_ptr<Client> ConfigureClient(std::unique_ptr<Client> client) {
  client->AllowConcurrentNotices();
  return client;
}

void DefineConnection(py::module_& module) {
  module.def("connect", [](const std::string& socket_path, int64_t reconnect_timeout_ns) {
    return StartInThread([=]() -> Result<std::shared_ptr<Client>> {
      return Client::Connect(socket_path, {.reconnect_timeout = Duration(reconnect_timeout_ns)})
          .map(ConfigureClient);
    });
  });

  module.def("start_embedded",
             [](const std::string& cluster_file, const std::string& host,
                const std::string& data_directory, const std::string& socket_path) {
               return StartInThread([=]() -> Result<std::shared_ptr<Client>> {
                 return Client::StartEmbedded({cluster_file, host, data_directory, socket_path})
                     .map(ConfigureClient);
               });
             });

  module.def("join_cluster",
             [](const std::string& seeds, const std::string& key_file, const std::string& name,
                const std::string& rack, const std::string& zone, const std::string& bind_address,
                const std::string& address, double link_mbps, const std::string& metrics_address,
                const std::string& socket_path) {
               return StartInThread([=]() -> Result<std::shared_ptr<Client>> {
                 return Client::JoinCluster({seeds, key_file, name, rack, zone, bind_address,
                                             address, link_mbps, metrics_address, socket_path})
                     .map(ConfigureClient);
               });
             });

  py::class_<Connection>(module, "Connection")
      .def("close", &Connection::Close)
      .def("get_host_id", &Connection::GetHostId)
      .def("list_hosts", &Connection::ListHosts)
      .def("check_storage", &Connection::CheckStorage)
      .def("gather", &Connection::Gather)
      .def("serve", &Connection::Serve)
      .def("update_service", &Connection::UpdateService)
      .def("create_spec", &Connection::CreateSpec)
      .def("open", &Connection::Open)
      .def("open_and_watch", &Connection::OpenAndWatch)
      .def("send_buffer", &Connection::SendBuffer)
      .def("send_file", &Connection::SendFile)
      .def("watch", &Connection::RequestUpdates<&Client::Watch>)
      .def("cancel", &Connection::RequestUpdates<&Client::CancelAsync>)
      .def("get_status", &Connection::RequestUpdates<&Client::GetStatusAsync>)
      .def("move_receiver", &Connection::MoveReceiver)
      .def("find_coflows", &Connection::FindCoflows)
      .def("read", &Connection::Read)
      .def("release", &Connection::Release);
}

}  // namespace
}  // namespace coflow::python

PYBIND11_MODULE(_native, module) {
  coflow::SetHeapMargin(2 << 20);  // An arena of Python has 1 MiB.
  module.attr("VERSION") = COFLOW_VERSION;
  module.attr("ANY_VERSION") = coflow::kAnyVersion;
  module.attr("DEFAULT_VERSION_WEIGHT") = coflow::kDefaultVersionWeight;
  module.attr("MAX_FLOW_COUNT") = coflow::kMaxFlowCount;
  module.attr("DEFAULT_DRAIN_TIMEOUT") =
      coflow::python::ConvertToSeconds(coflow::kDefaultDrainTimeout);
  coflow::python::DefineSpec(module);
  coflow::python::DefineOperations(module);
  coflow::python::DefineGatherTypes(module);
  coflow::python::DefineConnection(module);
  coflow::python::DefineStringScatter(module);
}
