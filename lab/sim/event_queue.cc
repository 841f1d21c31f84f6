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
  const uint64_t tick = ConvertToTick(event.time);
  if (tick == tick_) {
    due_events_.push_back(event);
    size_t index = due_events_.size() - 1;
    for (; index > due_index_ && due_events_[index - 1].time > event.time; --index) {
      due_events_[index] = due_events_[index - 1];
    }
    due_events_[index] = event;
    return;
  }
  const auto level_index = (std::bit_width(tick ^ tick_) - 1) / kDigitBits;
  const uint64_t slot_index = (tick >> (level_index * kDigitBits)) % kSlotCount;
  Level& level = levels_[level_index];
  level.occupied_mask |= uint64_t{1} << slot_index;
  level.slots[slot_index].push_back(event);
}

// Returns false if no slot starts by `limit`.
bool EventQueue::FillDueEvents(Time limit) {
  due_events_.clear();
  due_index_ = 0;
  for (int level_index = 0; due_events_.empty(); ++level_index) {
    if (level_index == kLevelCount) return false;
    Level& level = levels_[level_index];
    if (level.occupied_mask == 0) continue;
    const uint64_t slot_index = std::countr_zero(level.occupied_mask);
    const int shift = level_index * kDigitBits;
    const uint64_t slot_start = (tick_ >> shift >> kDigitBits << kDigitBits | slot_index) << shift;
    if (slot_start > ConvertToTick(limit)) return false;
    tick_ = slot_start;
    level.occupied_mask &= level.occupied_mask - 1;
    for (const Event& event : level.slots[slot_index]) Insert(event);
    level.slots[slot_index].clear();
    level_index = -1;
  }
  // Most handlers and arguments are pointers to memory that is not in the cache.
  for (const Event& event : due_events_) {
    __builtin_prefetch(event.handler);
    __builtin_prefetch(reinterpret_cast<const void*>(event.argument));
  }
  return true;
}

bool EventQueue::RunNext(Time limit) {
  if (limit < now_) return false;
  if ((due_index_ == due_events_.size() && !FillDueEvents(limit)) ||
      due_events_[due_index_].time > limit) {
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
