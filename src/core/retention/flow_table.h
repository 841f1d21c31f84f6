#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "coflow/types.h"

namespace coflow {

// The flows of one coflow, at stable addresses. They lie side by side and are visited in the order
// of their creation, so that a pass over them reads memory sequentially. Erase disturbs that order.
template <typename Flow>
class FlowTable {
 public:
  using Entry = std::pair<FlowId, Flow*>;

  FlowTable() = default;
  FlowTable(const FlowTable&) = delete;
  FlowTable& operator=(const FlowTable&) = delete;
  ~FlowTable() {
    for (const auto& [id, flow] : entries_) std::destroy_at(flow);
  }

  // Sizes the next allocations for `flow_count` flows in all. Ids below that count need no hashing.
  void Reserve(size_t flow_count) {
    expected_count_ = std::min(flow_count, kMaxSlabFlowCount);
    entries_.reserve(expected_count_);
    low_positions_.assign(expected_count_, {});
    positions_.clear();
    for (size_t index = 0; index < size(); ++index) {
      GetPosition(entries_[index].first) = {entries_[index].second, index};
    }
  }

  // `id` must be new.
  template <typename... Arguments>
  Flow& Emplace(FlowId id, Arguments&&... arguments) {
    Flow* flow = std::construct_at(TakeSlot(), std::forward<Arguments>(arguments)...);
    GetPosition(id) = {flow, size()};
    entries_.emplace_back(id, flow);
    return *flow;
  }

  // `id` must be present.
  void Erase(FlowId id) {
    const Position position = std::exchange(GetPosition(id), {});
    entries_[position.index] = entries_.back();
    GetPosition(entries_.back().first).index = position.index;
    entries_.pop_back();
    positions_.erase(id);
    std::destroy_at(position.flow);
    free_slots_.push_back(position.flow);
  }

  // Null if `id` is absent.
  [[nodiscard]] Flow* Find(FlowId id) const {
    if (id < low_positions_.size()) return low_positions_[id].flow;
    const auto found = positions_.find(id);
    return found == positions_.end() ? nullptr : found->second.flow;
  }

  // NOLINTBEGIN(readability-identifier-naming): the standard containers' names.
  [[nodiscard]] bool contains(FlowId id) const { return Find(id) != nullptr; }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] size_t size() const { return entries_.size(); }
  [[nodiscard]] auto begin() const { return entries_.begin(); }
  [[nodiscard]] auto end() const { return entries_.end(); }
  // NOLINTEND(readability-identifier-naming)

 private:
  static constexpr size_t kMaxSlabFlowCount = 512;

  struct Position {
    Flow* flow = nullptr;
    size_t index = 0;  // In `entries_`.
  };
  struct SlabDeleter {
    size_t capacity;

    void operator()(Flow* slab) const { std::allocator<Flow>().deallocate(slab, capacity); }
  };

  Position& GetPosition(FlowId id) {
    return id < low_positions_.size() ? low_positions_[id] : positions_[id];
  }

  Flow* TakeSlot() {
    if (!free_slots_.empty()) {
      Flow* slot = free_slots_.back();
      free_slots_.pop_back();
      return slot;
    }
    if (next_slot_ == slab_end_) {
      const size_t capacity = expected_count_ > size()
                                  ? expected_count_ - size()
                                  : std::clamp<size_t>(size(), 1, kMaxSlabFlowCount);
      next_slot_ = std::allocator<Flow>().allocate(capacity);
      slab_end_ = next_slot_ + capacity;
      slabs_.emplace_back(next_slot_, SlabDeleter{capacity});
    }
    return next_slot_++;
  }

  std::vector<Entry> entries_;
  std::vector<Position> low_positions_;              // By id.
  absl::flat_hash_map<FlowId, Position> positions_;  // Of the other ids.
  std::vector<std::unique_ptr<Flow, SlabDeleter>> slabs_;
  std::vector<Flow*> free_slots_;
  Flow* next_slot_ = nullptr;
  Flow* slab_end_ = nullptr;
  size_t expected_count_ = 0;
};

}  // namespace coflow
