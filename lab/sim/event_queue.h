// Virtual time.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/units.h"

namespace coflow {

class SimulatedEventHandler {
 public:
  virtual void HandleEvent(uint64_t argument) = 0;

 protected:
  ~SimulatedEventHandler() = default;
};

// A hierarchical timing wheel of ticks, and a sorted list of the current tick's events. Time starts
// at zero. Events with equal times run in the order in which they were scheduled; a time in the
// past means now.
class EventQueue final : private SimulatedEventHandler {
 public:
  [[nodiscard]] Time GetTime() const { return now_; }
  [[nodiscard]] uint64_t GetEventCount() const { return event_count_; }

  // `handler` must outlive the event, or the queue's last RunNext.
  void Schedule(Time time, SimulatedEventHandler& handler, uint64_t argument = 0) {
    Insert({std::max(time, now_), &handler, argument});
  }
  void Schedule(Time time, std::function<void()> callback);

  // Runs the next event if it is due by `limit`. Otherwise advances to `limit` and returns false.
  bool RunNext(Time limit);

 private:
  static constexpr int kTickBits = 12;  // A tick is 4,096 ns.
  static constexpr int kDigitBits = 6;
  static constexpr int kSlotCount = 1 << kDigitBits;
  static constexpr int kLevelCount = (64 - kTickBits + kDigitBits - 1) / kDigitBits;

  struct Event {
    Time time;
    SimulatedEventHandler* handler;
    uint64_t argument;
  };
  // An event is in the level of the highest digit in which its tick differs from `tick_`.
  struct Level {
    uint64_t occupied_mask = 0;
    std::array<std::vector<Event>, kSlotCount> slots;
  };

  static uint64_t ConvertToTick(Time time) { return time.time_since_epoch().count() >> kTickBits; }
  void Insert(const Event& event);
  bool FillDueEvents(Time limit);
  void HandleEvent(uint64_t callback_index) override;

  Time now_;
  uint64_t tick_ = 0;
  uint64_t event_count_ = 0;
  std::array<Level, kLevelCount> levels_;
  std::vector<Event> due_events_;
  size_t due_index_ = 0;
  std::vector<std::function<void()>> callbacks_;
  std::vector<uint64_t> free_callback_indices_;
};

// A timer that can be moved. Moving it to a later time schedules no event.
class Alarm final : private SimulatedEventHandler {
 public:
  Alarm(EventQueue& queue, std::function<void()> callback)
      : queue_(queue), callback_(std::move(callback)) {}
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  // kNever stops it.
  void Set(Time time) {
    time_ = time;
    if (time >= event_time_) return;
    event_time_ = time;
    queue_.Schedule(time, *this, ++generation_);
  }
  void SetIfEarlier(Time time) {
    if (time < time_) Set(time);
  }

 private:
  void HandleEvent(uint64_t generation) override;

  EventQueue& queue_;
  std::function<void()> callback_;
  Time time_ = kNever;
  Time event_time_ = kNever;
  uint64_t generation_ = 0;
};

}  // namespace coflow
