#include "core/peer/coalescer.h"

#include "base/queues.h"
#include "core/environment.h"
#include "wire/datagram_parts.h"

namespace coflow {

MutableBytes Coalescer::AddPart(HostId peer, uint8_t queue, size_t size, size_t max_size) {
  const auto part_index = static_cast<uint32_t>(parts_.size());
  const Part part = parts_.emplace_back(
      Part{.offset = static_cast<uint32_t>(used_size_), .size = static_cast<uint32_t>(size)});
  used_size_ += size;
  if (bytes_.size() < used_size_) bytes_.resize(used_size_);
  const MutableBytes space = MutableBytes(bytes_).subspan(part.offset, size);

  if (peer >= open_datagrams_.size()) open_datagrams_.resize(peer + 1);
  uint32_t& open_datagram = open_datagrams_[peer];
  const bool is_first = open_datagram == 0;
  if (!is_first) {
    Datagram& last = datagrams_[open_datagram - 1];
    const size_t joined_size = last.size + kPartHeaderBytes + size;
    const size_t joined_max_size = std::max<size_t>(last.max_size, max_size);
    if (max_size > 0 && last.queue == queue && joined_size <= joined_max_size) {
      last.size = static_cast<uint32_t>(joined_size);
      last.max_size = static_cast<uint32_t>(joined_max_size);
      parts_[std::exchange(last.last_part, part_index)].next_part = part_index;
      return space;
    }
    last.next_datagram = static_cast<uint32_t>(datagrams_.size());
  }
  datagrams_.push_back({.peer = peer,
                        .queue = queue,
                        .size = part.size,
                        .max_size = static_cast<uint32_t>(max_size),
                        .first_part = part_index,
                        .last_part = part_index,
                        .is_first = is_first});
  open_datagram = static_cast<uint32_t>(datagrams_.size());
  return space;
}

// Without one send for all of them, the first datagram wakes the peer before the others have left.
// Requests use little of a link, so they can afford more padding than replies.
void Coalescer::PadDatagrams(Datagram& first) {
  constexpr uint32_t kControlPaddingDivisor = 3;
  constexpr uint32_t kPayloadPaddingDivisor = 64;
  uint32_t size = first.size;
  for (uint32_t next = first.next_datagram; next != 0; next = datagrams_[next].next_datagram)
    size = std::max(size, datagrams_[next].size);
  for (Datagram* datagram = &first; datagram->next_datagram != 0;
       datagram = &datagrams_[datagram->next_datagram]) {
    const uint32_t divisor =
        datagram->queue == kControlQueue ? kControlPaddingDivisor : kPayloadPaddingDivisor;
    // Only a peer that takes several parts knows padding.
    if (datagram->first_part != datagram->last_part && size <= datagram->max_size &&
        size - datagram->size <= size / divisor) {
      datagram->padding_size = size - std::exchange(datagram->size, size);
    }
  }
}

void Coalescer::Drain(absl::FunctionRef<void(const Datagram&)> visit) {
  for (Datagram& first : datagrams_) {
    if (!first.is_first) continue;
    if (first.next_datagram != 0) PadDatagrams(first);
    open_datagrams_[first.peer] = 0;
    visit(first);
    for (uint32_t next = first.next_datagram; next != 0; next = datagrams_[next].next_datagram)
      visit(datagrams_[next]);
  }
  datagrams_.clear();
  parts_.clear();
  used_size_ = 0;
}

void Coalescer::WriteDatagram(const Datagram& datagram, std::byte* output) const {
  output = std::fill_n(output, datagram.padding_size, kPartPadding);
  for (uint32_t index = datagram.first_part;; index = parts_[index].next_part) {
    const Part& part = parts_[index];
    const bool is_last = index == datagram.last_part;
    if (!is_last) output = WritePartHeader(part.size, output);
    output = CopyBytes(Bytes(bytes_).subspan(part.offset, part.size), output);
    if (is_last) return;
  }
}

}  // namespace coflow
