// One registration of a service: it hands the calls that the node delivers to workers, in their
// order.
//
// The node owns the service's queue and delivers only a few calls ahead, which wait here for a
// thread and, with a stated concurrency, for a worker. The threads are those of the event loop, or
// those of a language binding, which then calls TakeRequest itself.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <mutex>

#include "client/connection.h"
#include "client/request_header.h"

namespace coflow {

enum class ServiceState : uint8_t {
  kServing,
  kRetiring,  // The node delivers no further call, and the delivered ones are being answered.
  kStopped,   // The registration has ended, and no further handler starts.
};

// Who runs a service's calls. Exactly one of the two functions is set.
struct ServiceWorkers {
  ServiceHandler handler;
  // Runs on any thread when TakeRequest may have a request, and when the service stops. It must not
  // block or use the service.
  std::function<void()> on_ready;
};

class ServiceRunner final : public BlockingTask,
                            public std::enable_shared_from_this<ServiceRunner> {
 public:
  // With a handler, `threads` reserves `options.thread_count` threads of the connection's loop.
  ServiceRunner(std::shared_ptr<DaemonConnection> connection, ServiceWorkers workers,
                const ServeOptions& options, ThreadReservation threads, Callback<> on_registered)
      : connection_(std::move(connection)),
        thread_count_(options.thread_count),
        concurrency_(options.concurrency),
        on_ready_(std::move(workers.on_ready)),
        on_registered_(std::move(on_registered)),
        handler_(std::move(workers.handler)),
        threads_(std::move(threads)),
        version_(options.version) {}

  // Sends `request`. Call it once, before the methods below.
  void Register(ServeRequest request);
  // Takes a reply to the ServeRequest. It runs as a callback.
  void HandleReply(NodeReply reply);

  // The remaining methods are thread-safe.

  // The queued calls that the concurrency allows to start.
  size_t CountStartableCalls();
  // Starts the next call, if there is one and the concurrency allows it.
  std::optional<Request> TakeRequest();
  // Call it when the handler of a taken request has returned. Without a stated concurrency, it
  // frees the worker of a call that is still unanswered.
  void FinishHandler(uint64_t call_id);
  // FinishHandler and TakeRequest for the handler that this thread is running, if there is one.
  static std::optional<Request> TakeNextRequest();
  // See coflow_abandon_handler_thread and coflow_free_worker_if_cancelled.
  static Result<> AbandonThread(EventLoop& loop);
  static void FreeWorkerIfCancelled(const Request& request);
  // Does nothing if `call` has been answered.
  void Answer(Request::State& call, Result<PayloadRef> result, bool is_declined = false);
  void AddCancelCallback(Request::State& call, std::function<void()> callback);

  // Asks the node for no further call. Stops once every delivered call is answered or cancelled,
  // and at `deadline` at the latest, which cancels the others.
  void Retire(Time deadline);
  // Waits until the service has stopped, and until `deadline` for its answers to leave the process.
  void WaitUntilDrained(Time deadline);
  // Waits until the service has stopped and its handler has been destroyed.
  void WaitForHandlers();
  [[nodiscard]] bool IsStopped() const { return state_ == ServiceState::kStopped; }
  [[nodiscard]] bool IsServing() const { return state_ == ServiceState::kServing; }
  [[nodiscard]] uint64_t GetRequestId() const { return request_id_; }
  // The version that the node has last confirmed.
  [[nodiscard]] std::string GetVersion();
  void SetVersion(std::string version);
  [[nodiscard]] bool HasUnansweredCall(absl::FunctionRef<bool(const ServiceCall&)> matches);
  // True once WaitForHandlers would return.
  [[nodiscard]] bool HasEnded();

  static uint64_t GetCallId(const Request& request);
  static const ServiceCall& GetCall(const Request& request);
  static const RequestHeader& GetHeader(const Request& request);
  // The gathers that are nested in `request` then inherit neither its metadata nor its shard id.
  // No other thread may be using `request`.
  static void ClearHeader(const Request& request);
  // Call it before `connection` submits `gather`, which is nested in `parent`. If the parent's node
  // cannot see that gather, the answer tells it which versions the gather may have used.
  static void RecordNestedGather(const Request& parent, const GatherRequest& gather,
                                 const DaemonConnection& connection);

 private:
  void EnqueueCall(ServiceCall call);
  void CancelCalls(uint64_t call_id);
  // The node cancels a call at its deadline too, but it may be paused.
  void CancelExpiredCalls(Time expiry_time);
  Mode ChooseMode() override;
  // Runs the handler until no call can start.
  void Run() override;
  void ListHotState(CacheLineList& list) override;
  void RunHandler(Request request);
  void SendAnswer(const Request::State& call, Result<PayloadRef> result, bool is_declined,
                  bool has_batch);
  void StopIfDrained();
  void Stop();

  // These need the mutex.
  [[nodiscard]] bool CanStartCall() const {
    return !queue_.IsEmpty() && (concurrency_ == 0 || started_count_ < concurrency_) &&
           !IsStopped();
  }
  // Finds a thread for the next call, if that can start.
  void WakeWorker();
  // Sets a timer for the first of `cancel_deadlines_`, unless an earlier one is set. It may unlock.
  void ScheduleExpiry(std::unique_lock<std::mutex>& lock);
  void DestroyHandlerIfIdle(std::unique_lock<std::mutex>& lock);

  const std::shared_ptr<DaemonConnection> connection_;
  const uint32_t thread_count_;
  const uint32_t concurrency_;
  const std::function<void()> on_ready_;
  Callback<> on_registered_;
  std::atomic<uint64_t> request_id_ = 0;
  std::atomic<ServiceState> state_ = ServiceState::kServing;
  // Answers that have yet to reach the connection. The StopRequest must follow them.
  std::atomic<uint32_t> sending_count_ = 0;
  std::atomic<bool> was_handler_short_ = false;  // Until its answer, for the last call.

  // No thread runs or destroys the application's code while it holds the mutex.
  std::mutex mutex_;
  ServiceHandler handler_;     // Constant while `runner_count_` is nonzero.
  ThreadReservation threads_;  // Null once the handler has been destroyed.
  std::string version_;
  std::condition_variable stop_progress_;
  bool is_unregistered_ = false;  // The StopRequest has been submitted.
  bool has_batch_ = false;        // So many calls have waited that their answers leave together.
  uint32_t runner_count_ = 0;     // Calls of Run that are scheduled or running.
  uint32_t started_count_ = 0;    // Unanswered calls that have left `queue_` for a worker.
  Fifo<std::shared_ptr<Request::State>> queue_;
  absl::flat_hash_map<uint64_t, Request::State*> unanswered_calls_;
  absl::btree_set<std::pair<Time, uint64_t>> cancel_deadlines_;  // Of calls with cancel callbacks.
  absl::btree_set<Time> expiry_times_;                           // Of the timers that are set.
};

}  // namespace coflow
