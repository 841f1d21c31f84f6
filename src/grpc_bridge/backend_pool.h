// The connections to a gRPC server: one for each running call, and at least one.
//
// A call's own thread writes its request, and the pool's reader thread takes the response. Another
// thread opens the connections, because that can block.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "grpc_bridge/backend_connection.h"

namespace coflow {

enum class BackendState : uint8_t {
  kUnknown,      // Until the first attempt to connect has ended.
  kReachable,    // Also while it replaces a connection, as after a server's limit on its age.
  kUnreachable,  // It has no connection, and the last attempt has failed.
};

// Thread-safe.
class BackendPool {
 public:
  struct Call {
    BackendRequest request;
    // Runs once, on any thread, without the pool's mutex.
    std::function<void(BackendResult)> on_result;
    uint64_t generation = 0;  // See AdvanceGeneration.
    int attempt_count = 0;
  };

  static Result<std::unique_ptr<BackendPool>> Create(BackendTarget target);
  BackendPool(BackendTarget target, ipc::Descriptor epoll, ipc::Descriptor stop_event,
              ipc::Descriptor state_event);
  // Unfinished calls get no result.
  ~BackendPool();

  // A call is repeated only if the server has certainly not run it, as after a GOAWAY frame.
  void StartCall(std::shared_ptr<Call> call);
  // Does nothing if `call` has ended.
  void CancelCall(const std::shared_ptr<Call>& call);
  // From now on, a call of an earlier generation ends as unprocessed instead of being sent or
  // repeated. Returns the new generation; the first one is 0.
  uint64_t AdvanceGeneration();
  // Ends the running calls whose deadline has passed. Call it periodically.
  void ExpireCalls();
  [[nodiscard]] BackendState GetState() const { return state_; }
  // An eventfd that is signalled when the state changes.
  [[nodiscard]] int GetStateDescriptor() const { return state_event_.Get(); }

 private:
  struct Slot {
    std::unique_ptr<BackendConnection> connection;
    std::shared_ptr<Call> call;  // Null while the connection is idle.
    bool has_write_interest = false;
  };

  void RunReader();
  void RunConnector();
  // These need the mutex.
  [[nodiscard]] bool HasUsableConnection() const;
  void AddConnection(std::unique_ptr<BackendConnection> connection);
  // Takes the result of the slot's call, and removes the slot if its connection is of no more use.
  void UpdateSlot(int socket);
  // Starts or refuses the waiting calls. Then it unlocks, and delivers the results.
  void DispatchCalls(std::unique_lock<std::mutex> lock);

  const BackendTarget target_;
  const ipc::Descriptor epoll_;
  const ipc::Descriptor stop_event_;
  const ipc::Descriptor state_event_;
  std::atomic<BackendState> state_ = BackendState::kUnknown;

  std::mutex mutex_;
  std::condition_variable connection_needed_;
  bool is_stopping_ = false;
  bool has_silent_connection_ = false;  // Since the last attempt to connect.
  uint64_t generation_ = 0;
  std::map<int, Slot> slots_;      // By socket.
  std::vector<int> idle_sockets_;  // The last one was used last.
  std::deque<std::shared_ptr<Call>> waiting_calls_;
  std::vector<std::pair<std::shared_ptr<Call>, BackendResult>> results_;

  std::thread reader_;
  std::thread connector_;
};

}  // namespace coflow
