// A model of one output port in virtual time: a line rate, 8 strict-priority queues, and one shared
// buffer with tail drop. Sans-IO and deterministic; the shaped link and the simulator both use it.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/units.h"

namespace coflow {

inline constexpr uint64_t kDefaultPortBufferBytes = 128 << 10;

constexpr uint8_t ConvertQueueToDscp(uint8_t queue) { return queue * 8; }
constexpr uint8_t ConvertDscpToQueue(uint8_t dscp) { return (dscp / 8) % kQueueCount; }

struct PortOptions {
  double link_mbps = 10'000;
  // In wire bytes. The packet being transmitted counts until its departure.
  uint64_t buffer_bytes = kDefaultPortBufferBytes;
};

// One packet at a time is in transmission, and is never preempted. The caller merges arrivals and
// departures in time order:
//
//   while (port.GetNextDeparture() <= now) Deliver(port.Dequeue());
//   if (!port.Enqueue(now, dscp, udp_payload_bytes, std::move(packet))) ++drop_count;
//
// An event-driven caller schedules one event at GetNextDeparture() when an Enqueue finds the port
// idle, and after each Dequeue that leaves it busy. Only packets that wait use the heap.
template <typename Packet>  // Default-constructible and movable.
class Port {
 public:
  explicit Port(const PortOptions& options = {})
      : buffer_bytes_(options.buffer_bytes), link_mbps_(options.link_mbps) {
    OverrideRate(0);
  }

  // Transmissions that start later run at `mbps`; 0 restores PortOptions::link_mbps.
  void OverrideRate(double mbps) {
    ticks_per_byte_ = std::ceil(8000.0 * (1 << kTickBits) / (mbps > 0 ? mbps : link_mbps_));
  }

  // `udp_payload_bytes` includes the envelope; the port adds kFramingBytes. Returns false, and
  // leaves `packet` untouched, if the buffer has no room.
  bool Enqueue(Time now, uint8_t dscp, size_t udp_payload_bytes, Packet&& packet) {
    const auto wire_bytes = static_cast<uint32_t>(udp_payload_bytes + kFramingBytes);
    if (buffered_bytes_ + wire_bytes > buffer_bytes_) return false;
    buffered_bytes_ += wire_bytes;
    if (IsIdle()) {
      departure_ = now;
      surplus_ticks_ = 0;
      StartTransmission(std::move(packet), wire_bytes);
    } else {
      PushWaiting(ConvertDscpToQueue(dscp), std::move(packet), wire_bytes);
    }
    return true;
  }

  // When the last bit of the packet in transmission leaves; kNever if the port is idle.
  [[nodiscard]] Time GetNextDeparture() const { return departure_; }

  // Ends the current transmission, at GetNextDeparture(), and starts the next. Requires !IsIdle().
  Packet Dequeue() {
    Packet packet = std::move(current_);
    buffered_bytes_ -= current_wire_bytes_;
    if (occupied_queues_ == 0) {
      departure_ = kNever;
    } else {
      StartWaiting();
    }
    return packet;
  }

  // The packet in transmission. Requires !IsIdle().
  Packet& GetCurrent() { return current_; }

  // Stalls the line so that the current transmission ends no earlier than `time`.
  void StallUntil(Time time) { departure_ = std::max(departure_, time); }

  [[nodiscard]] bool IsIdle() const { return departure_ == kNever; }
  [[nodiscard]] bool HasWaiting() const { return occupied_queues_ != 0; }
  [[nodiscard]] bool HasWaitingIn(uint8_t queue) const {
    return (occupied_queues_ >> queue & 1) != 0;
  }
  [[nodiscard]] uint64_t GetBufferedBytes() const { return buffered_bytes_; }

 private:
  static constexpr int kTickBits = 20;  // A tick is 2^-20 ns.
  static constexpr uint32_t kNoSlot = UINT32_MAX;
  static constexpr size_t kRetainedSlotCount = 16;

  struct Slot {
    Packet packet;
    uint32_t wire_bytes = 0;
    uint32_t next = kNoSlot;
  };

  // Departures are rounded up to a nanosecond, and the surplus is credited to the next packet of
  // the busy period, so that the rate is exact and never exceeded.
  void StartTransmission(Packet&& packet, uint32_t wire_bytes) {
    current_ = std::move(packet);
    current_wire_bytes_ = wire_bytes;
    const int64_t ticks = wire_bytes * ticks_per_byte_ - surplus_ticks_;
    const int64_t nanoseconds = (ticks + (1 << kTickBits) - 1) >> kTickBits;
    surplus_ticks_ = static_cast<int32_t>((nanoseconds << kTickBits) - ticks);
    departure_ += Duration(nanoseconds);
  }

  // Each queue is a circular list, addressed by its tail.
  void PushWaiting(int queue, Packet&& packet, uint32_t wire_bytes) {
    uint32_t index = free_slot_;
    if (index == kNoSlot) {
      index = static_cast<uint32_t>(slots_.size());
      slots_.emplace_back();
    } else {
      free_slot_ = slots_[index].next;
    }
    Slot& slot = slots_[index];
    slot.packet = std::move(packet);
    slot.wire_bytes = wire_bytes;
    const bool is_occupied = ((occupied_queues_ >> queue) & 1) != 0;
    slot.next = is_occupied ? std::exchange(slots_[tails_[queue]].next, index) : index;
    tails_[queue] = index;
    occupied_queues_ |= 1U << queue;
  }

  void StartWaiting() {
    const int queue = static_cast<int>(std::bit_width(occupied_queues_)) - 1;
    Slot& tail = slots_[tails_[queue]];
    const uint32_t index = tail.next;
    Slot& head = slots_[index];
    if (&head == &tail) occupied_queues_ &= ~(1U << queue);
    tail.next = head.next;
    head.next = std::exchange(free_slot_, index);
    StartTransmission(std::move(head.packet), head.wire_bytes);
    if (occupied_queues_ == 0 && slots_.size() > kRetainedSlotCount) {
      slots_ = std::vector<Slot>();
      free_slot_ = kNoSlot;
    }
  }

  Time departure_ = kNever;
  uint64_t buffered_bytes_ = 0;
  uint64_t buffer_bytes_;
  double link_mbps_;
  int64_t ticks_per_byte_ = 0;
  int32_t surplus_ticks_ = 0;
  uint32_t current_wire_bytes_ = 0;
  uint32_t occupied_queues_ = 0;  // One bit for each queue.
  uint32_t free_slot_ = kNoSlot;
  Packet current_{};
  std::array<uint32_t, kQueueCount> tails_{};
  std::vector<Slot> slots_;
};

}  // namespace coflow
