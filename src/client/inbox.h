#pragma once

#include <atomic>
#include <memory>
#include <utility>

namespace coflow {

// A queue from any threads to one consumer. It is lock-free, so a thread that is descheduled in
// Push delays nobody else.
template <typename T>
class Inbox {
 public:
  Inbox() = default;
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;
  ~Inbox() {
    Drain([](T& /*value*/) {});
  }

  void Push(T value) {
    auto* node = new Node{std::move(value), newest_.load()};
    while (!newest_.compare_exchange_weak(node->next, node)) {
    }
  }

  [[nodiscard]] bool IsEmpty() const { return newest_.load() == nullptr; }

  // Calls `consume` with each value that was pushed before this call, oldest first.
  template <typename Consume>
  void Drain(Consume consume) {
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
      Node* older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) {
      const std::unique_ptr<Node> node(std::exchange(oldest, oldest->next));
      consume(node->value);
    }
  }

 private:
  struct Node {
    T value;
    Node* next;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace coflow
