// The bridge at a shard: a coflow service whose handler calls a gRPC server, the backend.
#pragma once

#include <deque>
#include <future>

#include "base/gather_requests.h"
#include "coflow/client.h"
#include "grpc_bridge/backend_pool.h"
#include "grpc_bridge/call_counter.h"
#include "grpc_bridge/call_table.h"
#include "grpc_bridge/status_codec.h"

namespace coflow {

struct ShardBridgeOptions {
  std::string service;
  std::string backend;               // See BackendTarget.
  std::vector<std::string> methods;  // The methods that callers may use; all if it is empty.
  ServeOptions serve;                // `concurrency` is the number of the backend's workers.
  // gRPC does not report when the handler of a cancelled or expired call returns. Without
  // cancellation it does, so the node knows which workers are busy. It is off because handlers that
  // stop early then would not; see journal/grpc-bridge.md.
  bool ignores_cancellation = false;
  BridgeCallTable* parent_calls =
      nullptr;  // Gets the running calls, if the bridge also has --listen.
};

// Its methods must be called from one thread at a time.
class ShardBridge {
 public:
  static Result<std::unique_ptr<ShardBridge>> Create(Client& client, ShardBridgeOptions options);
  ShardBridge(Client& client, ShardBridgeOptions options, std::unique_ptr<BackendPool> backend);
  // Unregisters the service, and waits until the running calls are answered.
  ~ShardBridge();

  // Registers the service if the backend has become reachable, or unregisters it if a connection
  // attempt has failed, so that calls go to other replicas. After an error the next call tries
  // again. Call it when the descriptor is readable, and periodically while NeedsPolling holds.
  Result<> UpdateRegistration();
  [[nodiscard]] int GetDescriptor() const { return backend_->GetStateDescriptor(); }
  [[nodiscard]] bool NeedsPolling() const {
    return !is_serving_ || HasQueuedUpdates() || unreported_update_count_ > 0 ||
           options_.ignores_cancellation;
  }
  // UpdateRegistration applies each update to the current registration, if there is one, and to all
  // later ones. It logs `updated`, or `update_failed` for one that has changed nothing.
  void QueueUpdates(const std::vector<Result<ServiceUpdate>>& updates);
  [[nodiscard]] bool HasQueuedUpdates() const { return !queued_updates_.empty(); }

 private:
  [[nodiscard]] bool NeedsRegistration() const;
  void ApplyQueuedUpdates();
  // The result is absent while the node has not responded.
  std::optional<Result<>> PollUpdate(const ServiceUpdate& update);
  Result<> AddUnconfirmedUpdate(const ServiceUpdate& update);
  void ReportUpdates();
  Result<> HandleRefusal(const Error& error);
  void RetireService();
  void StartCall(const Request& request, uint64_t generation);
  Result<std::string> GetMethod(const Request& request) const;
  void AnswerCall(const Request& request, const BackendResult& result);

  Client& client_;
  const ShardBridgeOptions options_;
  ServeRequest serve_request_{options_.service, options_.serve};  // With the updates so far.
  // The updates that no registration has had yet, and the request before the first of them.
  std::vector<ServiceUpdate> unconfirmed_updates_;
  ServeRequest confirmed_request_;
  size_t unreported_update_count_ = 0;  // The last ones applied, for which `updated` is to come.
  std::deque<Result<ServiceUpdate>> queued_updates_;
  // Each is valid while its result is outstanding, and never both are.
  std::future<Result<>> registration_;
  std::future<Result<>> update_result_;  // Of the first queued update.
  uint64_t generation_ = 0;              // Of the calls of the current or the next registration.
  bool is_serving_ = false;
  // Outstanding updates of retired registrations. `updated` waits for the calls that they remove.
  std::vector<std::future<Result<>>> retired_update_results_;
  StatusEncoder status_encoder_;
  CallCounter calls_;
  const std::unique_ptr<BackendPool> backend_;
};

}  // namespace coflow
