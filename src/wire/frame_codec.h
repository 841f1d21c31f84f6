// Delimits the frames of a datagram, so that a node can skip what a later release has added.
//
// A frame is its header, the size of its fields, and the fields. The header is twice the index in
// Frame, plus 1 if the rest of the datagram's part is the frame's payload (see SerializeTail). A
// decoder ignores a frame of an unknown type, and the bytes after the last field that it knows.
#pragma once

#include "wire/datagram_parts.h"
#include "wire/frames.h"
#include "wire/tagged.h"

namespace coflow {

template <typename Message>
void EncodeFrame(std::vector<std::byte>& output, const Message& frame) {
  constexpr size_t kType = kTagOf<Frame, Message>;
  static_assert(2 * kType < std::to_integer<size_t>(kPartPadding),
                "the header must fit in one byte");
  const size_t header_offset = output.size();
  Encoder encoder(output);
  encoder(2 * kType, uint8_t{0}, frame);
  const std::optional<size_t> tail_offset = encoder.GetTailOffset();
  if (tail_offset) output[header_offset] |= std::byte{1};
  const size_t size_offset = header_offset + 1;
  const size_t field_size = tail_offset.value_or(output.size()) - size_offset - 1;
  if (field_size < 0x80) [[likely]] {
    output[size_offset] = static_cast<std::byte>(field_size);
  } else {
    const std::vector<std::byte> size_bytes = Encode(field_size);
    output[size_offset] = size_bytes.back();
    output.insert(output.begin() + static_cast<ptrdiff_t>(size_offset), size_bytes.begin(),
                  size_bytes.end() - 1);
  }
}

// Whether the encoded `frame` is a `Message`.
template <typename Message>
bool HasFrameType(Bytes frame) {
  return std::to_integer<size_t>(frame.front()) / 2 == kTagOf<Frame, Message>;
}

struct EncodedFrame {
  const std::byte* start = nullptr;
  size_t type = 0;
  Bytes fields;
  Bytes tail;
};

// Passes each frame to `visitor`. Stops and returns false at the first malformed frame, or once
// `visitor` returns false.
template <typename Visitor>
bool SplitFrames(Bytes plaintext, Visitor&& visitor) {
  while (!plaintext.empty()) {
    const std::optional<Bytes> bytes = TakePart(plaintext);
    if (!bytes) return false;
    for (Decoder part(*bytes); part.GetRemainingSize() > 0;) {
      const std::byte* const start = bytes->last(part.GetRemainingSize()).data();
      uint64_t header = 0;
      Bytes fields;
      part(header, fields);
      const Bytes tail = header % 2 != 0 ? part.GetRaw(part.GetRemainingSize()) : Bytes();
      if (!part.IsValid() || !visitor(EncodedFrame{start, header / 2, fields, tail})) return false;
    }
  }
  return true;
}

// Passes each frame of a known type to `visitor`. Stops at the first malformed frame, and then
// returns false.
template <typename Visitor>
bool DecodeFrames(Bytes plaintext, Visitor&& visitor) {
  return SplitFrames(plaintext, [&](const EncodedFrame& frame) {
    Decoder decoder(frame.fields, frame.tail);
    DecodeAlternative<Frame>(frame.type, decoder, visitor);
    return decoder.IsValid();
  });
}

}  // namespace coflow
