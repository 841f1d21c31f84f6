#include "core/timer.h"

#include <utility>

namespace coflow {

bool TimerQueue::FireNext(Time now) {
  const Heap& heap =
      GetFirstTime(lazy_heap_) < GetFirstTime(exact_heap_) ? lazy_heap_ : exact_heap_;
  if (GetFirstTime(heap) > now) return false;
  Timer& timer = *heap.front().timer;
  Remove(timer);
  const auto callback = timer.callback_;
  callback();
  return true;
}

void TimerQueue::Set(Timer& timer, Heap& heap, Time time) {
  if (timer.heap_ != &heap) {
    timer.Stop();
    timer.heap_ = &heap;
    timer.index_ = heap.size();
    heap.emplace_back();
  }
  Sift(heap, timer.index_, {time, next_sequence_++, &timer});
}

void TimerQueue::Remove(Timer& timer) {
  Heap& heap = *std::exchange(timer.heap_, nullptr);
  const Entry last = heap.back();
  heap.pop_back();
  if (timer.index_ < heap.size()) Sift(heap, timer.index_, last);
}

void TimerQueue::Sift(Heap& heap, size_t index, Entry entry) {
  const auto store = [&heap](size_t target, const Entry& value) {
    heap[target] = value;
    value.timer->index_ = target;
  };
  for (; index > 0 && entry < heap[(index - 1) / 2]; index = (index - 1) / 2) {
    store(index, heap[(index - 1) / 2]);
  }
  for (size_t child = 2 * index + 1; child < heap.size(); index = child, child = 2 * child + 1) {
    if (child + 1 < heap.size() && heap[child + 1] < heap[child]) ++child;
    if (!(heap[child] < entry)) break;
    store(index, heap[child]);
  }
  store(index, entry);
}

}  // namespace coflow
