#include "client/service_runner.h"

#include "client/buffer.h"

namespace coflow {

struct Request::State {
  State(std::shared_ptr<ServiceRunner> owner, ServiceCall call)
      : service(std::move(owner)),
        payload(BufferConverter::MakeBuffer(std::exchange(call.payload, nullptr))),
        header(std::move(call)) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    if (is_answered) return;
    service->Answer(*this, IsCancelled()
                               ? MakeError(ErrorCode::kMissed, "the request was cancelled")
                               : MakeError(ErrorCode::kInternal,
                                           "the handler destroyed the request without an answer"));
  }

  [[nodiscard]] bool IsCancelled() const { return is_cancelled || Clock::now() >= header.deadline; }

  const std::shared_ptr<ServiceRunner> service;
  const Buffer payload;
  const ServiceCall header;
  Time start_time;
  // The service's mutex guards changes of the following.
  std::atomic<bool> is_cancelled = false;
  bool is_answered = false;
  std::vector<std::function<void()>> cancel_callbacks;
};

const Buffer& Request::GetPayload() const { return state_->payload; }

uint32_t Request::GetShardIndex() const { return state_->header.shard_index; }

Time Request::GetDeadline() const { return state_->header.deadline; }

CoflowId Request::GetCoflowId() const { return state_->header.coflow_id; }

HostId Request::GetCallerHost() const { return state_->header.caller_host; }

uint32_t Request::GetCallerUid() const { return state_->header.caller_uid; }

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

void ServiceRunner::HandleReply(NodeReply reply) {
  if (auto* call = std::get_if<ServiceCall>(&reply)) return EnqueueCall(std::move(*call));
  if (auto* cancelled = std::get_if<CallCancelled>(&reply)) return CancelCalls(cancelled->call_id);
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
  // The node fails the unanswered calls of a service when it is unregistered.
  if (is_stopped_) return;
  const uint64_t call_id = call.call_id;
  const auto [position, is_new] = queue_.try_emplace(call_id);
  if (!is_new) return;
  position->second = std::make_shared<Request::State>(shared_from_this(), std::move(call));
  unanswered_calls_[call_id] = position->second.get();
  if (runner_count_ == thread_count_) return;
  ++runner_count_;
  connection_->GetDispatcher().StartBlockingTask(shared_from_this());
}

void ServiceRunner::CancelCalls(uint64_t call_id) {
  std::vector<std::function<void()>> callbacks;
  std::vector<std::shared_ptr<Request::State>> dequeued_calls;  // Their destructors answer them.
  const auto cancel = [&](Request::State& call) {
    call.is_cancelled = true;
    if (auto queued = queue_.extract(call.header.call_id)) {
      call.start_time = Clock::now();
      dequeued_calls.push_back(std::move(queued.mapped()));
    }
    std::ranges::move(std::exchange(call.cancel_callbacks, {}), std::back_inserter(callbacks));
  };
  std::unique_lock lock(mutex_);
  if (call_id == kAllCalls) {
    for (const auto& [id, call] : unanswered_calls_) cancel(*call);
  } else if (const auto call = unanswered_calls_.find(call_id); call != unanswered_calls_.end()) {
    cancel(*call->second);
  }
  lock.unlock();
  for (const auto& callback : callbacks) callback();
}

void ServiceRunner::AddCancelCallback(Request::State& call, std::function<void()> callback) {
  std::unique_lock lock(mutex_);
  if (call.is_answered || !callback) return;
  if (!call.IsCancelled()) return call.cancel_callbacks.push_back(std::move(callback));
  lock.unlock();
  callback();
}

void ServiceRunner::Run() {
  std::unique_lock lock(mutex_);
  while (!queue_.empty()) {
    std::shared_ptr<Request::State> call = std::move(queue_.extract(queue_.begin()).mapped());
    lock.unlock();
    RunHandler(call);
    call.reset();
    lock.lock();
  }
  --runner_count_;
  DestroyHandlerIfIdle(lock);
}

void ServiceRunner::RunHandler(const std::shared_ptr<Request::State>& call) try {
  call->start_time = Clock::now();
  if (is_stopped_) {
    Answer(*call, MakeError(ErrorCode::kUnavailable, "the service has stopped"));
  } else if (!call->is_cancelled && call->start_time < call->header.deadline) {
    handler_(Request(call));
  }
} catch (const std::exception& error) {
  Answer(*call,
         MakeError(ErrorCode::kInternal, "the handler threw an exception: {}", error.what()));
}

void ServiceRunner::Answer(Request::State& call, Result<PayloadRef> result) {
  std::vector<std::function<void()>> cancel_callbacks;  // Destroyed without the mutex.
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(call.is_answered, true)) return;
    cancel_callbacks.swap(call.cancel_callbacks);
    unanswered_calls_.erase(call.header.call_id);
  }
  if (!result) {
    Error& error = result.error();
    error.message.resize(std::min(error.message.size(), kMaxShardErrorBytes));
    if (!IsValid(error.code)) error.code = ErrorCode::kInternal;
  }
  AnswerRequest answer{.call_id = call.header.call_id,
                       .start_time = call.start_time,
                       .result = std::move(result),
                       .end_time = Clock::now()};
  if (auto valid = Validate(answer); !valid) answer.result = tl::unexpected(valid.error());
  if (answer.result) answer.checksum = ComputeChecksum((*answer.result)->GetResidentBytes());
  connection_->Answer(std::move(answer));
}

void ServiceRunner::Stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  DestroyHandlerIfIdle(lock);
}

// The handler's captures may hold requests, which hold the service.
void ServiceRunner::DestroyHandlerIfIdle(std::unique_lock<std::mutex>& lock) {
  if (!is_stopped_ || runner_count_ > 0 || !handler_) return;
  ServiceHandler handler = std::exchange(handler_, nullptr);
  lock.unlock();
  handler = nullptr;
  lock.lock();
  threads_ = nullptr;
  handler_destroyed_.notify_all();
}

void ServiceRunner::WaitForHandlers() {
  std::unique_lock lock(mutex_);
  handler_destroyed_.wait(lock, [this] { return threads_ == nullptr; });
}

}  // namespace coflow
