#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/units.h"

namespace coflow {

class Timer;

// A lazy timer fires at the first wake-up after its time, and causes one only this much later.
inline constexpr Duration kLazyTimerSlack = std::chrono::milliseconds(20);

// Indexed heaps: a stopped timer leaves at once, so it never causes a wake-up. Timers of one kind
// with equal times fire in the order in which they were set.
class TimerQueue {
 public:
  // When to call FireNext at the latest.
  [[nodiscard]] Time GetNextTime() const {
    const Time time = GetFirstTime(exact_heap_);
    return lazy_heap_.empty() ? time : std::min(time, lazy_heap_.front().time + kLazyTimerSlack);
  }
  [[nodiscard]] Time GetNextExactTime() const { return GetFirstTime(exact_heap_); }
  [[nodiscard]] Time GetNextLazyTime() const { return GetFirstTime(lazy_heap_); }
  // Fires the earliest timer if it is due. The callback may destroy its own timer.
  bool FireNext(Time now);

 private:
  friend class Timer;
  struct Entry {
    Time time;
    uint64_t sequence;
    Timer* timer;

    bool operator<(const Entry& other) const {
      return time != other.time ? time < other.time : sequence < other.sequence;
    }
  };
  using Heap = std::vector<Entry>;

  static Time GetFirstTime(const Heap& heap) { return heap.empty() ? kNever : heap.front().time; }
  void Set(Timer& timer, Heap& heap, Time time);
  static void Remove(Timer& timer);
  static void Sift(Heap& heap, size_t index, Entry entry);

  Heap exact_heap_;
  Heap lazy_heap_;
  uint64_t next_sequence_ = 0;
};

class Timer {
 public:
  Timer(TimerQueue& queue, std::function<void()> callback)
      : queue_(queue), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Stop(); }

  void Set(Time time) { queue_.Set(*this, queue_.exact_heap_, time); }
  // `time` must not be kNever.
  void SetLazily(Time time) { queue_.Set(*this, queue_.lazy_heap_, time); }
  void SetIfEarlier(Time time) {
    const bool is_lazy = heap_ == &queue_.lazy_heap_;
    if (time < GetTime() + (is_lazy ? kLazyTimerSlack : Duration{})) Set(std::min(time, GetTime()));
  }
  void Stop() {
    if (IsSet()) TimerQueue::Remove(*this);
  }
  [[nodiscard]] bool IsSet() const { return heap_ != nullptr; }
  [[nodiscard]] Time GetTime() const { return IsSet() ? (*heap_)[index_].time : kNever; }

 private:
  friend class TimerQueue;

  TimerQueue& queue_;
  std::function<void()> callback_;
  TimerQueue::Heap* heap_ = nullptr;
  size_t index_ = 0;
};

}  // namespace coflow
