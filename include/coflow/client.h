// The client API. A Client talks to the daemon on its own host.
//
// Every method is thread-safe. Callbacks never overlap. They run on the client's I/O thread, except
// that a standby thread delivers an at_risk with which that thread is late. They may call the
// asynchronous methods but must not block. After a daemon restart the client reconnects and repeats
// every unfinished request, except that a crash ends its gathers with MissReason::kNodeLost.
// AllowConcurrentNotices lets an at_risk overlap other callbacks.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <span>

#include "coflow/gather.h"
#include "coflow/types.h"

namespace coflow {

struct CoflowOptions {
  CoflowId id = 0;
  Duration timeout{};  // Counts from CreateSpec.
  uint32_t weight = 1;
  bool finish_late = false;
  std::vector<ExpectedFlow> flows;
  // Each receiver releases the flows this long after the coflow has ended. With zero, those of a
  // complete coflow stay until the job releases them.
  std::chrono::seconds retention{};
  // For a job that can compute its flows again. Nothing is synced, copied or replicated, so a
  // success means only that the receivers have verified the flows. After a restart of the lead the
  // status is unknown, and after a restart of a receiver its Read fails.
  bool recomputable = false;
};

// The bytes of an outgoing flow, and their checksum. Copies share the bytes, so one source can be
// sent to many receivers.
class FlowSource {
 public:
  FlowSource() = default;
  // Copies `bytes`.
  static FlowSource Copy(std::span<const std::byte> bytes);
  // Refers to `bytes`, which must not change while the client holds `owner`. Above 1 MiB they are
  // copied to shared memory instead.
  static FlowSource Borrow(std::span<const std::byte> bytes, std::shared_ptr<const void> owner);
  // Calls `fill` once with `size` zeroed bytes. Above 1 MiB the daemon reads them without a copy.
  static Result<FlowSource> Allocate(size_t size,
                                     const std::function<void(std::span<std::byte>)>& fill);
  // Refers to a regular file, which must not change until its Sends have ended; it may be
  // unlinked. Reads the whole file once, for the checksum, and fails if the file is modified
  // meanwhile. A file of up to 64 KiB is copied, and may be one of /proc or /sys.
  static Result<FlowSource> OpenFile(const std::filesystem::path& path);
  // The same for `size` bytes from `offset`; only those must not change. The ranges of one file
  // share a descriptor, here and in the daemon.
  static Result<FlowSource> OpenFileRange(const std::filesystem::path& path, uint64_t offset,
                                          uint64_t size);

  struct Impl;

 private:
  friend class Client;
  explicit FlowSource(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
  std::shared_ptr<Impl> impl_;
};

// A verified flow. `bytes` stays valid while `owner` lives, also after Release.
struct ReceivedFlow {
  FlowId id = 0;
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;
};

// A verified flow whose bytes the job reads in parts. It stays valid after Release, and any thread
// may use it.
class FlowReader {
 public:
  explicit FlowReader(ReceivedFlow flow) : flow_(std::move(flow)) {}

  [[nodiscard]] FlowId GetId() const { return flow_.id; }
  [[nodiscard]] uint64_t GetSize() const { return flow_.bytes.size(); }
  // Fills `destination` with the bytes from `offset`. Fails with kDataLoss if the node's disk has
  // lost or damaged them since the Read, and with kInvalidArgument if the range exceeds the flow.
  Result<> ReadBytes(uint64_t offset, std::span<std::byte> destination) const;

 private:
  ReceivedFlow flow_;  // Can be a mapped file, from which only the kernel copies.
};

struct ReadOptions {
  // If the status cannot be established, return the flows that this host has verified, without a
  // status, and not kOutcomeUnknown. They may be only a part of the coflow, or none of it.
  bool allow_unknown_status = false;
  // Returns ReadResult::readers instead of ReadResult::flows. Flows above 1 MiB then stay in the
  // node's files, so the result can exceed the job's memory.
  bool use_readers = false;
};

struct ReadResult {
  std::optional<Status> status;       // Complete or missed; see also ReadOptions.
  std::vector<ReceivedFlow> flows;    // Sorted by id.
  std::vector<FlowId> missing_flows;  // Empty if the status is complete.
  std::vector<FlowReader> readers;    // With ReadOptions::use_readers. Sorted by id.
};

struct HostInfo {
  HostId id = kUnknownHost;
  std::string name;
};

template <typename T = void>
using Callback = std::function<void(Result<T>)>;

// An I/O thread and its standbys. Clients that share one share its wake-ups, and their callbacks
// never overlap. The threads stop when the last reference is gone; each of its clients holds one.
class EventLoop;
Result<std::shared_ptr<EventLoop>> CreateEventLoop();

inline constexpr Duration kDefaultDrainTimeout = std::chrono::seconds(10);

struct ClientOptions {
  // Null: the client starts an event loop of its own.
  std::shared_ptr<EventLoop> event_loop;
  // While the daemon is unreachable, Send, Watch and Read fail this long after the later of their
  // deadline and the disconnection; any other request, this long after the latter.
  Duration reconnect_timeout = std::chrono::seconds(30);
  // A request past this many unfinished ones fails with kResourceExhausted.
  uint32_t max_request_count = 2'000'000;
  // Limits the buffer of requests that the daemon has not read; flows of 2 KiB or more are not
  // copied into it. Past it, a new request other than a watch blocks, and fails with
  // kResourceExhausted after reconnect_timeout (in a callback: at once).
  uint64_t max_queued_bytes = 64 << 20;
  // StopServing and the client's destructor wait this long for the answers to running requests, and
  // then cancel the rest. With zero they cancel them at once.
  Duration drain_timeout = kDefaultDrainTimeout;
};

// Describes a node that runs inside the job's process instead of in coflowd.
struct EmbeddedOptions {
  // The process must be able to read this file and the key file that it names.
  std::filesystem::path cluster_file;
  std::string host;  // This host's name or id in the cluster file.
  // Needed only for stored coflows. If it is empty, the node writes no file and refuses them.
  std::filesystem::path data_directory;
  // If it is not empty, the node also serves the host's other jobs and the `coflow` command on this
  // Unix socket, as coflowd does.
  std::filesystem::path socket_path;
};

// Describes an embedded node that joins a cluster without a cluster file. It runs only gathers.
struct JoinOptions {
  // "host:port" of any running node, or several with commas between them. A host name may have
  // several addresses. If only this node's own address responds, it starts a new cluster.
  std::string seeds;
  std::filesystem::path key_file;  // Empty: /etc/coflow/cluster.key.
  std::string name;                // Empty: the machine's host name. It need not be unique.
  std::string rack;
  std::string zone;
  // An IP address, with or without a port. Empty: all addresses, and a free port.
  std::string bind_address;
  // "host:port" at which the other hosts reach this one. Empty: the address that the seed sees.
  std::string address;
  double link_mbps = 0;               // 0: the cluster's default.
  std::string metrics_address;        // "host:port" for Prometheus. Empty: none.
  std::filesystem::path socket_path;  // As in EmbeddedOptions.
};

class Client {
 public:
  // An empty `socket_path` means $COFLOW_SOCKET, or else /run/coflow/coflowd.sock.
  static Result<std::unique_ptr<Client>> Connect(const std::filesystem::path& socket_path = {},
                                                 const ClientOptions& options = {});
  // Starts this host's node inside the process, and returns its client. No coflowd may run for the
  // same host. The node stops when the client is destroyed. `options.event_loop` must be null.
  static Result<std::unique_ptr<Client>> StartEmbedded(const EmbeddedOptions& node_options,
                                                       const ClientOptions& options = {});
  // The same for a node that joins. Fails within a few seconds: with kUnavailable if no seed
  // responds, and with kPermissionDenied if the seed has another key.
  static Result<std::unique_ptr<Client>> JoinCluster(const JoinOptions& node_options,
                                                     const ClientOptions& options = {});
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  // Stops every service as StopServing does, or at once if it is called from a callback or a
  // handler. Unfinished requests then fail with kUnavailable before it returns. Flows that the
  // daemon holds keep running. An embedded node delivers its last replies before it stops.
  ~Client();

  // The id of a host that has joined can change, as in a restart.
  [[nodiscard]] HostId GetHostId() const;
  Result<std::vector<HostInfo>> ListHosts();

  // Runs `callback` as a callback of this client at `time`, or as soon as possible after it. It is
  // dropped if the client is destroyed first.
  void RunAt(Time time, std::function<void()> callback);

  // Registers `handler` for the requests to `service` on this host, until StopServing or the
  // client's destruction. The registration is renewed after a daemon restart. With shard ids, the
  // result arrives once other hosts can find them. One user's registrations for `service` on a host
  // that have neither ids nor a version share its requests. Unlike a callback, the handler may
  // block and may call the blocking methods, and it can run at the same time as callbacks. An
  // exception from the handler fails the request.
  Result<> Serve(std::string service, ServiceHandler handler, ServeOptions options = {});
  void ServeAsync(std::string service, ServiceHandler handler, ServeOptions options,
                  Callback<> on_result);
  // Changes the shard ids, the version or the weight of this client's registration for `service`.
  // The result arrives once other hosts know the change, and the requests for the shards or the
  // version that it removes are answered, or ClientOptions::drain_timeout has passed.
  Result<> UpdateService(std::string_view service, ServiceUpdate update);
  void UpdateServiceAsync(std::string_view service, ServiceUpdate update, Callback<> on_result);
  // Stops `service` gracefully: new requests go to its other registrations and replicas, and the
  // running ones are answered. Those that remain after `timeout`, by default
  // ClientOptions::drain_timeout, are cancelled. Unless it is called from a callback or a handler,
  // it waits for the answers and for the running handlers.
  void StopServing(std::string_view service, std::optional<Duration> timeout = std::nullopt);
  // The same for only the registrations that have `version`.
  void StopServingVersion(std::string_view service, std::string_view version,
                          std::optional<Duration> timeout = std::nullopt);

  // Sends a request to each shard, calls `on_reply` for each shard's result as it arrives, and
  // returns the final update, which is complete or missed. An error means that the gather was
  // refused or that the client was destroyed.
  Result<GatherUpdate> Gather(const GatherOptions& options, ReplyCallback on_reply);
  // Also reports each change of the status. The last call of either callback is that of `on_update`
  // with a terminal status or an error.
  GatherHandle GatherAsync(const GatherOptions& options, ReplyCallback on_reply,
                           Callback<GatherUpdate> on_update);

  // Declares that the `on_update` callbacks of later gathers and watches are thread-safe. Their
  // at_risk then does not wait for other callbacks: it may run at the same time as any of them,
  // including the `on_reply` of its gather. The calls of one `on_update` still never overlap.
  void AllowConcurrentNotices();

  // Validates `options` and starts the timeout, without a round trip to the daemon. Fails with
  // kUnavailable while the daemon is unreachable. See also CoflowSpec::is_shed.
  [[nodiscard]] Result<CoflowSpec> CreateSpec(const CoflowOptions& options) const;

  // Opens the coflow on the host that created `spec`. Repeating it is harmless.
  Result<> Open(const CoflowSpec& spec, std::vector<ExpectedFlow> flows);
  void OpenWithoutWatchAsync(const CoflowSpec& spec, std::vector<ExpectedFlow> flows,
                             Callback<> on_result);
  // Open and Watch in one request.
  void OpenAsync(const CoflowSpec& spec, std::vector<ExpectedFlow> flows,
                 Callback<StatusUpdate> on_update);

  // Sends one flow, before or after Open. `receiver` kUnknownHost means the lead. The result is
  // success only if the coflow is complete, or finished late, with exactly these bytes.
  std::future<Result<>> Send(const CoflowSpec& spec, FlowId flow_id, FlowSource source,
                             HostId receiver = kUnknownHost);
  void SendAsync(const CoflowSpec& spec, FlowId flow_id, FlowSource source, HostId receiver,
                 Callback<> on_result);

  // Reports each change, on any host. The last call is an error or a terminal status (for a missed
  // coflow with finish_late: `finished_late`, or a miss_reason other than kDeadline). Complete,
  // demoted, missed or `at_risk` arrives before the deadline.
  void Watch(const CoflowSpec& spec, Callback<StatusUpdate> on_update);
  // Blocks until the last update of Watch.
  Result<StatusUpdate> Wait(const CoflowSpec& spec);

  // Waits for the outcome, then returns the flows that this host received; all of them if
  // `flow_ids` is empty. A complete coflow whose bytes cannot be recovered fails with kDataLoss.
  Result<ReadResult> Read(const CoflowSpec& spec, std::vector<FlowId> flow_ids = {},
                          const ReadOptions& options = {});
  void ReadAsync(const CoflowSpec& spec, std::vector<FlowId> flow_ids, Callback<ReadResult> on_read,
                 const ReadOptions& options = {});

  // Frees flows that this host received, and the senders' copies; all if `flow_ids` is empty.
  // The result arrives once the release is durable: Release always forces a sync. It waits for
  // this client's earlier Reads of the coflow, and frees nothing if one fails to return its flows.
  Result<> Release(const CoflowSpec& spec, std::vector<FlowId> flow_ids = {});
  void ReleaseAsync(const CoflowSpec& spec, std::vector<FlowId> flow_ids, Callback<> on_result,
                    bool force_sync = false);

  // On the lead of a running bulk coflow: makes `to_host` the receiver of all flows of `from_host`,
  // normally because that host is lost. The job then sends those flows to `to_host`. The flows of
  // other receivers are not affected.
  Result<> MoveReceiver(const CoflowSpec& spec, HostId from_host, HostId to_host);
  void MoveReceiverAsync(const CoflowSpec& spec, HostId from_host, HostId to_host,
                         Callback<> on_result);

  // Asks the lead to end the coflow, and returns its terminal status, which can be complete.
  Result<StatusUpdate> Cancel(const CoflowSpec& spec);
  void CancelAsync(const CoflowSpec& spec, Callback<StatusUpdate> on_result);

  Result<StatusUpdate> GetStatus(const CoflowSpec& spec);
  void GetStatusAsync(const CoflowSpec& spec, Callback<StatusUpdate> on_result);

  // Lists the caller's coflows (root: everyone's) that the daemon knows, optionally by id.
  Result<std::vector<CoflowReport>> ListCoflows(std::optional<CoflowId> id = std::nullopt);
  Result<std::vector<CoflowReport>> FindCoflows(const CoflowFilter& filter);
  // Releases this host's flows of the ended coflows that match, and returns those coflows.
  Result<std::vector<CoflowReport>> ReleaseCoflows(CoflowFilter filter);

  struct Impl;

 private:
  explicit Client(std::unique_ptr<Impl> impl);
  std::unique_ptr<Impl> impl_;
};

}  // namespace coflow
