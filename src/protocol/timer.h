#pragma once

#include <functional>
#include <vector>

#include "base/units.h"

namespace coflow {

class Timer;

// An indexed heap: a stopped timer leaves at once, so it never causes a wake-up. Timers with equal
// times fire in the order in which they were set.
class TimerQueue {
 public:
  [[nodiscard]] Time GetNextTime() const { return heap_.empty() ? kNever : heap_.front().time; }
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

  void Set(Timer& timer, Time time);
  void Remove(Timer& timer);
  void Sift(size_t index, Entry entry);

  std::vector<Entry> heap_;
  uint64_t next_sequence_ = 0;
};

class Timer {
 public:
  Timer(TimerQueue& queue, std::function<void()> callback)
      : queue_(queue), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Stop(); }

  void Set(Time time) { queue_.Set(*this, time); }
  void SetIfEarlier(Time time) {
    if (time < GetTime()) Set(time);
  }
  void Stop() {
    if (IsSet()) queue_.Remove(*this);
  }
  [[nodiscard]] bool IsSet() const { return index_ != kUnset; }
  [[nodiscard]] Time GetTime() const { return IsSet() ? queue_.heap_[index_].time : kNever; }

 private:
  friend class TimerQueue;
  static constexpr size_t kUnset = ~size_t{0};

  TimerQueue& queue_;
  std::function<void()> callback_;
  size_t index_ = kUnset;
};

}  // namespace coflow
