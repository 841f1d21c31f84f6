// A queue in one vector. Unlike a std::deque, it reuses the same few bytes while it is usually
// empty, and then never allocates.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace coflow {

template <typename T>
class Fifo {
 public:
  using Iterator = typename std::vector<T>::iterator;

  [[nodiscard]] bool IsEmpty() const { return elements_.empty(); }
  [[nodiscard]] size_t GetSize() const { return elements_.size() - removed_count_; }
  [[nodiscard]] const std::vector<T>& GetStorage() const { return elements_; }
  Iterator begin() { return elements_.begin() + removed_count_; }
  Iterator end() { return elements_.end(); }

  T& Push(T value) { return elements_.emplace_back(std::move(value)); }
  // Requires an element.
  T Pop() { return Take(begin()); }
  // Takes time in proportion to the elements before `position`.
  T Take(Iterator position) {
    T value = std::move(*position);
    std::move_backward(begin(), position, position + 1);
    if (2 * ++removed_count_ >= elements_.size()) {
      elements_.erase(elements_.begin(), begin());
      removed_count_ = 0;
    }
    return value;
  }

 private:
  std::vector<T> elements_;
  size_t removed_count_ = 0;  // At the front of `elements_`; less than half of them.
};

}  // namespace coflow
