#include "protocol/timer.h"

namespace coflow {

bool TimerQueue::FireNext(Time now) {
  if (GetNextTime() > now) return false;
  Timer& timer = *heap_.front().timer;
  Remove(timer);
  const auto callback = timer.callback_;
  callback();
  return true;
}

void TimerQueue::Set(Timer& timer, Time time) {
  if (!timer.IsSet()) {
    timer.index_ = heap_.size();
    heap_.emplace_back();
  }
  Sift(timer.index_, {time, next_sequence_++, &timer});
}

void TimerQueue::Remove(Timer& timer) {
  const size_t index = timer.index_;
  const Entry last = heap_.back();
  heap_.pop_back();
  timer.index_ = Timer::kUnset;
  if (index < heap_.size()) Sift(index, last);
}

void TimerQueue::Sift(size_t index, Entry entry) {
  const auto store = [this](size_t target, const Entry& value) {
    heap_[target] = value;
    value.timer->index_ = target;
  };
  for (; index > 0 && entry < heap_[(index - 1) / 2]; index = (index - 1) / 2) {
    store(index, heap_[(index - 1) / 2]);
  }
  for (size_t child = 2 * index + 1; child < heap_.size(); index = child, child = 2 * child + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (!(heap_[child] < entry)) break;
    store(index, heap_[child]);
  }
  store(index, entry);
}

}  // namespace coflow
