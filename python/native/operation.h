// The hand-off from the client's I/O thread to Python. Nothing here uses the interpreter, so the
// I/O thread never waits for the GIL and is safe during interpreter shutdown.
#pragma once

#include <unistd.h>

#include <memory>
#include <mutex>
#include <thread>
#include <variant>
#include <vector>

#include "coflow/client.h"

namespace coflow::python {

// An eventfd that becomes readable when a subscribed operation has a new reply.
class Notifier {
 public:
  // Throws std::system_error if the process has no free file descriptor.
  Notifier();
  Notifier(const Notifier&) = delete;
  Notifier& operator=(const Notifier&) = delete;
  ~Notifier();

  [[nodiscard]] int GetFileDescriptor() const { return file_descriptor_; }
  void Notify(uint64_t token);
  // Also resets the eventfd. It does not block, and can return no token.
  std::vector<uint64_t> TakeTokens();

 private:
  int file_descriptor_;
  std::mutex mutex_;
  std::vector<uint64_t> tokens_;
};

struct Update {
  StatusUpdate value;
  bool is_final = false;
};

struct ShardReply {
  Reply value;
  bool copies_payload = true;  // Python gets `bytes`, and otherwise a memoryview.
};

using OperationReply =
    std::variant<std::monostate, Error, Update, ReadResult, std::vector<HostInfo>,
                 std::vector<CoflowReport>, std::shared_ptr<Client>, ShardReply, GatherUpdate>;

// The replies to one request. They are kept, so any number of threads can wait for them.
class Operation {
 public:
  void AddReply(OperationReply reply);
  // Null until the reply has arrived.
  std::shared_ptr<const OperationReply> FindReply(size_t reply_index);
  // Returns false if the reply has arrived; otherwise `notifier` gets `token` at the next reply.
  bool Subscribe(size_t reply_index, const std::shared_ptr<Notifier>& notifier, uint64_t token);

  // If it is set, it tells the client that nothing waits for the reply any longer.
  std::function<void()> on_abandon;

 private:
  struct Subscription {
    std::shared_ptr<Notifier> notifier;
    uint64_t token = 0;
    bool operator==(const Subscription&) const = default;
  };

  // No reply arrives in a forked child, where `mutex_` may stay locked.
  [[nodiscard]] bool IsInherited() const { return process_id_ != getpid(); }

  const pid_t process_id_ = getpid();
  std::mutex mutex_;
  std::vector<std::shared_ptr<const OperationReply>> replies_;
  std::vector<Subscription> subscriptions_;
};

using OperationRef = std::shared_ptr<Operation>;

template <typename T>
OperationReply ConvertResult(Result<T> result) {
  if (!result) return std::move(result.error());
  if constexpr (std::is_void_v<T>) {
    return std::monostate{};
  } else {
    return std::move(*result);
  }
}

template <typename T = void>
Callback<T> MakeCallback(const OperationRef& operation) {
  return [operation](Result<T> result) { operation->AddReply(ConvertResult(std::move(result))); };
}

// For a function that only blocks, so that it can be awaited and interrupted.
template <typename Function>
OperationRef StartInThread(Function function) try {
  auto operation = std::make_shared<Operation>();
  std::thread([operation, function = std::move(function)]() mutable {
    // The temporary, and its reference to the client, is gone before the reply is visible.
    OperationReply reply = ConvertResult(Function(std::move(function))());
    operation->AddReply(std::move(reply));
  }).detach();
  return operation;
} catch (const std::system_error& error) {
  auto operation = std::make_shared<Operation>();
  operation->AddReply(
      Error{ErrorCode::kResourceExhausted, std::string("cannot start a thread: ") + error.what()});
  return operation;
}

}  // namespace coflow::python
