// The bridge at an aggregator: a gRPC server on a Unix socket whose one method runs a gather.
//
// The node takes a gather's user from the credentials of the bridge's process. So a bridge accepts
// connections only from its own user, root not excepted, and each user runs a bridge of their own.
#pragma once

#include <grpcpp/server.h>

#include <future>
#include <list>

#include "coflow/client.h"
#include "coflow_gather.grpc.pb.h"
#include "grpc_bridge/call_counter.h"
#include "grpc_bridge/call_table.h"
#include "grpc_bridge/completion_loop.h"
#include "grpc_bridge/connection_relay.h"
#include "runtime/credentials.h"
#include "runtime/listener.h"

namespace coflow {

// It accepts connections on a thread of its own, which no wait of a shard's bridge delays.
class AggregatorBridge {
 public:
  static Result<std::unique_ptr<AggregatorBridge>> Create(Client& client,
                                                          const BridgeCallTable& parent_calls,
                                                          const std::filesystem::path& path);
  AggregatorBridge(Client& client, const BridgeCallTable& parent_calls,
                   std::unique_ptr<Listener> listener);
  // Removes the socket, refuses new calls with UNAVAILABLE, and waits for the running ones.
  ~AggregatorBridge();

 private:
  struct IncomingCall;

  void AcceptConnections(const std::stop_token& stop);
  Result<> AcceptConnection();
  void RequestCall();
  void StartCall(IncomingCall& call);

  Client& client_;
  const BridgeCallTable& parent_calls_;
  std::unique_ptr<Listener> listener_;
  const ClientAuthenticator authenticator_;
  CallCounter calls_;
  std::atomic<size_t> queued_bytes_ = 0;
  v1::Aggregator::AsyncService service_;
  grpc::ServerCompletionQueue* queue_ = nullptr;
  std::optional<CompletionLoop> loop_;
  std::unique_ptr<grpc::Server> server_;
  std::promise<void> last_request_failed_;
  std::list<ConnectionRelay> relays_;
  std::jthread accept_thread_;
};

}  // namespace coflow
