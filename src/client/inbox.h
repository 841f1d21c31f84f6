#pragma once

#include <atomic>
#include <utility>

#include "base/working_set.h"

namespace coflow {

// A queue from any threads to one consumer. It is lock-free, so a thread that is descheduled in
// Push delays nobody else. For the same reason nodes are reused: in glibc, freeing one would take
// the lock of its producer's arena.
template <typename T>
class Inbox {
 public:
  Inbox() = default;
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;
  ~Inbox() {
    DeleteNodes(newest_);
    DeleteNodes(spare_);
  }

  void Push(T value) {
    Node* node = TakeSpareNode();
    node->value = std::move(value);
    PushNode(newest_, node);
  }

  [[nodiscard]] bool IsEmpty() const { return newest_.load() == nullptr; }

  void ListHotState(CacheLineList& list) const {
    list.AddObjects(*this);
    if (const Node* node = spare_) list.AddRange(node, sizeof(Node));
  }

  // Calls `consume` with each value that was pushed before this call, oldest first.
  template <typename Consume>
  void Drain(Consume consume) {
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
      Node* older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) {
      T value = std::move(oldest->value);
      RecycleNode(std::exchange(oldest, oldest->next));
      consume(value);
    }
  }

 private:
  static constexpr size_t kMaxSpareNodeCount = 4096;

  struct Node {
    T value;
    Node* next = nullptr;
  };

  static void PushNode(std::atomic<Node*>& stack, Node* node) {
    node->next = stack.load();
    while (!stack.compare_exchange_weak(node->next, node)) continue;
  }

  static void DeleteNodes(std::atomic<Node*>& stack) {
    for (Node* node = stack.exchange(nullptr); node != nullptr;) {
      delete std::exchange(node, node->next);
    }
  }

  // Taking the whole stack and returning the rest avoids the ABA problem of a pop.
  Node* TakeSpareNode() {
    Node* node = spare_.exchange(nullptr);
    if (node == nullptr) return new Node{};
    --spare_count_;
    for (Node* displaced = spare_.exchange(node->next); displaced != nullptr;) {
      PushNode(spare_, std::exchange(displaced, displaced->next));
    }
    return node;
  }

  void RecycleNode(Node* node) {
    if (spare_count_ >= kMaxSpareNodeCount) return delete node;
    ++spare_count_;
    PushNode(spare_, node);
  }

  std::atomic<Node*> newest_ = nullptr;
  std::atomic<Node*> spare_ = nullptr;
  std::atomic<size_t> spare_count_ = 0;
};

}  // namespace coflow
