#include "core/peer/coalescer.h"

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

void Coalescer::Drain(absl::FunctionRef<void(const Datagram&)> visit) {
  for (const Datagram& first : datagrams_) {
    if (!first.is_first) continue;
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
  for (uint32_t index = datagram.first_part;; index = parts_[index].next_part) {
    const Part& part = parts_[index];
    const bool is_last = index == datagram.last_part;
    if (!is_last) output = WritePartHeader(part.size, output);
    output = CopyBytes(Bytes(bytes_).subspan(part.offset, part.size), output);
    if (is_last) return;
  }
}

}  // namespace coflow
