#include "client/service_runner.h"

#include <cxxabi.h>
#include <unistd.h>

#include "client/buffer.h"

namespace coflow {
namespace {

// Outside a batch of the event loop, an answer that waits for others wakes the thread that will
// send it. That costs about as much as sending this many answers by themselves.
constexpr size_t kMinBatchQueueSize = 6;
// Beside a longer handler, sending each answer at once costs little.
constexpr Duration kMaxBatchedHandlerTime = std::chrono::microseconds(30);

// Set while this thread runs a handler. The id is that of the last call that the handler has got.
thread_local ServiceRunner* current_runner = nullptr;
thread_local uint64_t current_call_id = 0;

tl::unexpected<Error> MakeCancellationError() {
  return MakeError(ErrorCode::kMissed, "the request was cancelled");
}

}  // namespace

struct Request::State {
  State(std::shared_ptr<ServiceRunner> owner, ServiceCall service_call)
      : service(std::move(owner)),
        header(ExtractRequestHeader(service_call.payload, service_call.shard_index)),
        payload(BufferConverter::MakeBuffer(std::exchange(service_call.payload, nullptr))),
        call(std::move(service_call)) {
    if (header && call.shard_id) header->shard_id = call.shard_id;
  }
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    if (is_answered) return;
    service->Answer(*this, IsCancelled()
                               ? MakeCancellationError()
                               : MakeError(ErrorCode::kInternal,
                                           "the handler destroyed the request without an answer"));
  }

  [[nodiscard]] bool IsCancelled() const { return is_cancelled || Clock::now() >= call.deadline; }

  const std::shared_ptr<ServiceRunner> service;
  Result<RequestHeader> header;  // A request with an error never reaches the handler.
  const Buffer payload;
  const ServiceCall call;
  Time start_time;
  std::atomic<bool> has_remote_gathers = false;  // See AnswerRequest::remote_tree_version.
  // The service's mutex guards changes of the following.
  std::atomic<bool> is_cancelled = false;
  bool holds_worker = false;
  bool is_deferred = false;
  bool is_answered = false;
  bool is_answered_for_handler = false;  // By FreeWorkerIfCancelled.
  std::vector<std::function<void()>> cancel_callbacks;
};

const Buffer& Request::GetPayload() const { return state_->payload; }

uint32_t Request::GetShardIndex() const { return state_->call.shard_index; }

uint64_t Request::GetShardId() const { return state_->header->shard_id.value_or(GetShardIndex()); }

const std::string& Request::GetVersion() const { return state_->call.version; }

const Metadata& Request::GetMetadata() const { return state_->header->metadata; }

std::optional<std::string_view> Request::FindMetadata(std::string_view key) const {
  const auto pair = std::ranges::find(GetMetadata(), key, &Metadata::value_type::first);
  if (pair == GetMetadata().end()) return std::nullopt;
  return pair->second;
}

Time Request::GetDeadline() const { return state_->call.deadline; }

CoflowId Request::GetCoflowId() const { return state_->call.coflow_id; }

HostId Request::GetCallerHost() const { return state_->call.caller_host; }

uint32_t Request::GetCallerUid() const { return state_->call.caller_uid; }

bool Request::IsCancelled() const { return state_->IsCancelled(); }

void Request::AddCancelCallback(std::function<void()> callback) const {
  state_->service->AddCancelCallback(*state_, std::move(callback));
}

void Request::Reply(const Buffer& payload) const {
  state_->service->Answer(*state_, BufferConverter::GetPayload(payload));
}

void Request::Fail(Error error) const {
  state_->service->Answer(*state_, tl::unexpected(std::move(error)));
}

void Request::Decline(Error error) const {
  state_->service->Answer(*state_, tl::unexpected(std::move(error)), /*is_declined=*/true);
}

uint64_t ServiceRunner::GetCallId(const Request& request) { return request.state_->call.call_id; }

const ServiceCall& ServiceRunner::GetCall(const Request& request) { return request.state_->call; }

const RequestHeader& ServiceRunner::GetHeader(const Request& request) {
  return *request.state_->header;
}

void ServiceRunner::ClearHeader(const Request& request) { *request.state_->header = {}; }

void ServiceRunner::RecordNestedGather(const Request& parent, const GatherRequest& gather,
                                       const DaemonConnection& connection) {
  Request::State& state = *parent.state_;
  const bool starts_own_tree =
      gather.version && (gather.version->empty() || *gather.version != state.call.version);
  if (!starts_own_tree && !connection.SharesNodeAndUser(*state.service->connection_))
    state.has_remote_gathers = true;
}

void ServiceRunner::Register(ServeRequest request) {
  request_id_ = connection_->Submit(
      std::move(request), std::bind_front(&ServiceRunner::HandleReply, shared_from_this()));
}

void ServiceRunner::HandleReply(NodeReply reply) {
  if (auto* call = std::get_if<ServiceCall>(&reply)) return EnqueueCall(std::move(*call));
  if (auto* cancelled = std::get_if<CallCancelled>(&reply)) return CancelCalls(cancelled->call_id);
  const StandbyNotifier::CallbackLock lock;
  Result<> registered;
  if (auto* error = std::get_if<Error>(&reply)) {
    registered = tl::unexpected(std::move(*error));
    Stop();
    CancelCalls(kAllCalls);
  }
  if (on_registered_) std::exchange(on_registered_, nullptr)(std::move(registered));
}

void ServiceRunner::EnqueueCall(ServiceCall call) {
  const std::lock_guard lock(mutex_);
  // The node takes back the unanswered calls of a registration that ends.
  if (IsStopped()) return;
  const auto [position, is_new] = unanswered_calls_.try_emplace(call.call_id);
  if (!is_new) return;
  position->second =
      queue_.Push(std::make_shared<Request::State>(shared_from_this(), std::move(call))).get();
  WakeWorker();
}

void ServiceRunner::WakeWorker() {
  if (!CanStartCall()) return;
  if (on_ready_) return on_ready_();
  if (runner_count_ == thread_count_) return;
  ++runner_count_;
  EventDispatcher& dispatcher = connection_->GetDispatcher();
  if (dispatcher.IsCurrentThread()) return dispatcher.StartBlockingTask(shared_from_this());
  dispatcher.Post([&dispatcher, self = shared_from_this()] { dispatcher.StartBlockingTask(self); });
}

void ServiceRunner::CancelCalls(uint64_t call_id) {
  std::vector<std::function<void()>> callbacks;
  std::vector<std::shared_ptr<Request::State>> dequeued_calls;  // Their destructors answer them.
  const auto cancel = [&](Request::State& request) {
    request.is_cancelled = true;
    std::ranges::move(std::exchange(request.cancel_callbacks, {}), std::back_inserter(callbacks));
    if (request.holds_worker) return;
    const auto queued = std::ranges::find(queue_, &request, &std::shared_ptr<Request::State>::get);
    if (queued == queue_.end()) return;
    request.start_time = Clock::now();
    dequeued_calls.push_back(queue_.Take(queued));
  };
  std::unique_lock lock(mutex_);
  if (call_id == kAllCalls) {
    // A search of the queue for each call would take quadratic time.
    for (const Time now = Clock::now(); !queue_.IsEmpty();)
      dequeued_calls.emplace_back(queue_.Pop())->start_time = now;
    for (const auto& [id, call] : unanswered_calls_) cancel(*call);
  } else if (const auto call = unanswered_calls_.find(call_id); call != unanswered_calls_.end()) {
    cancel(*call->second);
  }
  lock.unlock();
  for (auto& callback : callbacks) {
    const StandbyNotifier::CallbackLock callback_lock;
    std::exchange(callback, nullptr)();
  }
  StopIfDrained();
}

void ServiceRunner::AddCancelCallback(Request::State& call, std::function<void()> callback) {
  std::unique_lock lock(mutex_);
  if ((call.is_answered && !call.is_answered_for_handler) || !callback) return;
  if (!call.IsCancelled()) {
    call.cancel_callbacks.push_back(std::move(callback));
    cancel_deadlines_.emplace(call.call.deadline, call.call.call_id);
    return ScheduleExpiry(lock);
  }
  lock.unlock();
  callback();
}

void ServiceRunner::ScheduleExpiry(std::unique_lock<std::mutex>& lock) {
  if (cancel_deadlines_.empty()) return;
  const Time deadline = cancel_deadlines_.begin()->first;
  if (!expiry_times_.empty() && *expiry_times_.begin() <= deadline) return;
  expiry_times_.insert(deadline);
  lock.unlock();
  connection_->RunAt(deadline, [weak_self = weak_from_this(), deadline] {
    if (const auto self = weak_self.lock()) self->CancelExpiredCalls(deadline);
  });
}

void ServiceRunner::CancelExpiredCalls(Time expiry_time) {
  const Time now = Clock::now();
  std::unique_lock lock(mutex_);
  expiry_times_.erase(expiry_time);
  while (!cancel_deadlines_.empty() && cancel_deadlines_.begin()->first <= now) {
    const uint64_t call_id = cancel_deadlines_.extract(cancel_deadlines_.begin()).value().second;
    lock.unlock();
    CancelCalls(call_id);
    lock.lock();
  }
  ScheduleExpiry(lock);
}

size_t ServiceRunner::CountStartableCalls() {
  const std::lock_guard lock(mutex_);
  if (!CanStartCall()) return 0;
  return std::min<size_t>(queue_.GetSize(),
                          concurrency_ == 0 ? SIZE_MAX : concurrency_ - started_count_);
}

std::optional<Request> ServiceRunner::TakeRequest() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!CanStartCall()) return std::nullopt;
    std::shared_ptr<Request::State> request = queue_.Pop();
    request->holds_worker = true;
    ++started_count_;
    lock.unlock();
    request->start_time = Clock::now();
    if (!request->header) {
      Answer(*request, tl::unexpected(request->header.error()));
    } else if (!request->is_cancelled && request->start_time < request->call.deadline) {
      return Request(std::move(request));
    }
  }
}

std::optional<Request> ServiceRunner::TakeNextRequest() {
  if (current_runner == nullptr) return std::nullopt;
  current_runner->FinishHandler(current_call_id);
  std::optional<Request> request = current_runner->TakeRequest();
  if (request) current_call_id = GetCallId(*request);
  return request;
}

void ServiceRunner::FinishHandler(uint64_t call_id) {
  if (concurrency_ != 0) return;
  std::unique_lock lock(mutex_);
  const auto call = unanswered_calls_.find(call_id);
  if (call == unanswered_calls_.end() || std::exchange(call->second->is_deferred, true)) return;
  lock.unlock();
  connection_->Continue(0, DeferRequest{call_id});
}

Result<> ServiceRunner::AbandonThread(EventLoop& loop) {
  ServiceRunner* const runner = current_runner;
  if (runner == nullptr || &runner->connection_->GetDispatcher() != loop.GetDispatcher().get())
    return MakeError(ErrorCode::kInvalidArgument, "the thread must run a handler of client");
  const Result<ThreadReservation> replacement = loop.ReserveThreads(1);
  loop.DetachCurrentThread();
  std::unique_lock lock(runner->mutex_);
  --runner->runner_count_;
  runner->WakeWorker();
  runner->DestroyHandlerIfIdle(lock);
  lock.unlock();
  while (true) pause();
}

void ServiceRunner::FreeWorkerIfCancelled(const Request& request) {
  Request::State& call = *request.state_;
  ServiceRunner& runner = *call.service;
  if (runner.concurrency_ == 0 || !call.IsCancelled()) return;
  std::unique_lock lock(runner.mutex_);
  if (call.is_answered) return;
  call.is_answered_for_handler = true;
  lock.unlock();
  runner.CancelCalls(call.call.call_id);  // The answer would withdraw the cancel callbacks.
  runner.Answer(call, MakeCancellationError());
}

void ServiceRunner::ListHotState(CacheLineList& list) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  list.AddObjects(*this);
  if (!lock) return;
  list.AddHandles(connection_, handler_, unanswered_calls_);
  list.AddVectors(queue_.GetStorage());
}

BlockingTask::Mode ServiceRunner::ChooseMode() {
  const std::lock_guard lock(mutex_);
  // The last Run of a stopped service destroys the handler.
  if (!CanStartCall() && !IsStopped()) {
    --runner_count_;
    return Mode::kSkip;
  }
  return queue_.GetSize() > 1 && was_handler_short_ ? Mode::kBatch : Mode::kSingle;
}

void ServiceRunner::Run() {
  std::unique_lock lock(mutex_);
  while (CanStartCall()) {
    lock.unlock();
    if (std::optional<Request> request = TakeRequest()) {
      current_runner = this;
      current_call_id = GetCallId(*request);
      RunHandler(std::move(*request));
      current_runner = nullptr;
      FinishHandler(current_call_id);
    }
    lock.lock();
  }
  --runner_count_;
  DestroyHandlerIfIdle(lock);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): destroying the last copy answers the call.
void ServiceRunner::RunHandler(Request request) try {
  handler_(request);
} catch (const std::exception& error) {
  request.Fail(
      MakeError(ErrorCode::kInternal, "the handler threw an exception: {}", error.what()).value());
} catch (const abi::__forced_unwind&) {  // pthread_exit; the runtime aborts unless it continues.
  throw;
} catch (...) {
  request.Fail({ErrorCode::kInternal, "the handler threw an exception that is no std::exception"});
}

void ServiceRunner::Answer(Request::State& call, Result<PayloadRef> result, bool is_declined) {
  std::vector<std::function<void()>> cancel_callbacks;  // Destroyed without the mutex.
  std::unique_lock lock(mutex_);
  if (std::exchange(call.is_answered, true)) return;
  cancel_callbacks.swap(call.cancel_callbacks);
  unanswered_calls_.erase(call.call.call_id);
  if (!cancel_callbacks.empty() || call.is_cancelled)
    cancel_deadlines_.erase({call.call.deadline, call.call.call_id});
  if (call.holds_worker) --started_count_;
  if (concurrency_ != 0) WakeWorker();
  ++sending_count_;
  has_batch_ = (has_batch_ || queue_.GetSize() >= kMinBatchQueueSize) && CanStartCall() &&
               EventDispatcher::IsInBlockingTask();
  const bool has_batch = has_batch_;
  lock.unlock();
  SendAnswer(call, std::move(result), is_declined, has_batch);
  --sending_count_;
  StopIfDrained();
}

void ServiceRunner::SendAnswer(const Request::State& call, Result<PayloadRef> result,
                               bool is_declined, bool has_batch) {
  if (!result) {
    Error& error = result.error();
    error.message.resize(std::min(error.message.size(), kMaxShardErrorBytes));
    if (!IsValid(error.code)) error.code = ErrorCode::kInternal;
  }
  AnswerRequest answer{.call_id = call.call.call_id,
                       .start_time = call.start_time,
                       .result = std::move(result),
                       .end_time = Clock::now(),
                       .is_declined = is_declined};
  // A node that does not find the parent of a gather applies ForbidChoice to the parent's version.
  if (call.has_remote_gathers && connection_->SupportsShardIds())
    answer.remote_tree_version.emplace(call.call.version).ForbidChoice();
  if (auto valid = Validate(answer); !valid) answer.result = tl::unexpected(valid.error());
  if (answer.result) answer.checksum = ComputeChecksum((*answer.result)->GetResidentBytes());
  const bool is_short = answer.end_time - answer.start_time < kMaxBatchedHandlerTime;
  was_handler_short_.store(is_short, std::memory_order_relaxed);
  const bool can_wait = is_short && (has_batch || connection_->GetDispatcher().IsInBatch());
  connection_->SendAnswer(std::move(answer), can_wait);
}

void ServiceRunner::Retire(Time deadline) {
  if (deadline <= Clock::now()) return Stop();
  auto expected = ServiceState::kServing;
  if (state_.compare_exchange_strong(expected, ServiceState::kRetiring)) {
    connection_->Continue(request_id_, RetireRequest{});
  }
  StopIfDrained();
  if (IsStopped()) return;
  connection_->RunAt(deadline, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->Stop();
  });
}

void ServiceRunner::StopIfDrained() {
  if (state_ != ServiceState::kRetiring) return;
  std::unique_lock lock(mutex_);
  const auto is_cancelled = [](const auto& entry) { return entry.second->is_cancelled.load(); };
  if (sending_count_ != 0 || !std::ranges::all_of(unanswered_calls_, is_cancelled)) return;
  lock.unlock();
  Stop();
}

void ServiceRunner::Stop() {
  if (state_.exchange(ServiceState::kStopped) == ServiceState::kStopped) return;
  connection_->Continue(request_id_, StopRequest{});
  std::unique_lock lock(mutex_);
  is_unregistered_ = true;
  stop_progress_.notify_all();
  if (on_ready_) on_ready_();
  DestroyHandlerIfIdle(lock);
}

// The handler's captures may hold requests, which hold the service.
void ServiceRunner::DestroyHandlerIfIdle(std::unique_lock<std::mutex>& lock) {
  if (!is_unregistered_ || runner_count_ > 0 || !handler_) return;
  ServiceHandler handler = std::exchange(handler_, nullptr);
  lock.unlock();
  handler = nullptr;
  lock.lock();
  threads_ = nullptr;
  stop_progress_.notify_all();
}

void ServiceRunner::WaitUntilDrained(Time deadline) {
  std::unique_lock lock(mutex_);
  stop_progress_.wait(lock, [this] { return is_unregistered_; });
  lock.unlock();
  connection_->WaitUntilWritten(deadline);
}

std::string ServiceRunner::GetVersion() {
  const std::lock_guard lock(mutex_);
  return version_;
}

void ServiceRunner::SetVersion(std::string version) {
  const std::lock_guard lock(mutex_);
  version_ = std::move(version);
}

bool ServiceRunner::HasUnansweredCall(absl::FunctionRef<bool(const ServiceCall&)> matches) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(unanswered_calls_,
                             [&](const auto& entry) { return matches(entry.second->call); });
}

bool ServiceRunner::HasEnded() {
  const std::lock_guard lock(mutex_);
  return is_unregistered_ && threads_ == nullptr;
}

void ServiceRunner::WaitForHandlers() {
  std::unique_lock lock(mutex_);
  stop_progress_.wait(lock, [this] { return is_unregistered_ && threads_ == nullptr; });
}

}  // namespace coflow
