#include "sim/event_queue.h"

#include <bit>
#include <utility>

namespace coflow {

void EventQueue::Schedule(Time time, std::function<void()> callback) {
  if (free_callback_indices_.empty()) {
    free_callback_indices_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const uint64_t index = free_callback_indices_.back();
  free_callback_indices_.pop_back();
  callbacks_[index] = std::move(callback);
  Schedule(time, *this, index);
}

void EventQueue::HandleEvent(uint64_t callback_index) {
  const std::function<void()> callback = std::exchange(callbacks_[callback_index], nullptr);
  free_callback_indices_.push_back(callback_index);
  callback();
}

void EventQueue::Insert(const Event& event) {
  const auto time = static_cast<uint64_t>(event.time.time_since_epoch().count());
  const auto level_index = (std::bit_width((time ^ origin_) | 1) - 1) / kDigitBits;
  const uint64_t slot_index = (time >> (level_index * kDigitBits)) % kSlotCount;
  Level& level = levels_[level_index];
  level.occupied_mask |= uint64_t{1} << slot_index;
  level.slots[slot_index].push_back(event);
}

bool EventQueue::FillDueEvents(Time limit) {
  due_events_.clear();
  due_index_ = 0;
  for (int level_index = 0; level_index < kLevelCount;) {
    Level& level = levels_[level_index];
    if (level.occupied_mask == 0) {
      ++level_index;
      continue;
    }
    std::vector<Event>& slot = level.slots[std::countr_zero(level.occupied_mask)];
    // A slot with one event needs no cascade.
    const bool is_due = level_index == 0 || slot.size() == 1;
    const int shift = is_due ? 0 : level_index * kDigitBits;
    const int64_t slot_start = slot.front().time.time_since_epoch().count() >> shift << shift;
    if (Time(Duration(slot_start)) > limit) return false;
    origin_ = slot_start;
    level.occupied_mask &= level.occupied_mask - 1;
    if (is_due) {
      due_events_.swap(slot);
      return true;
    }
    for (const Event& event : slot) Insert(event);
    slot.clear();
    level_index = 0;
  }
  return false;
}

bool EventQueue::RunNext(Time limit) {
  if (limit < now_) return false;
  if (due_index_ == due_events_.size() && !FillDueEvents(limit)) {
    now_ = limit;
    return false;
  }
  const Event event = due_events_[due_index_++];
  now_ = event.time;
  ++event_count_;
  event.handler->HandleEvent(event.argument);
  return true;
}

void Alarm::HandleEvent(uint64_t generation) {
  if (generation != generation_) return;
  event_time_ = kNever;
  if (time_ > queue_.GetTime()) {
    Set(time_);
    return;
  }
  time_ = kNever;
  callback_();
}

}  // namespace coflow
