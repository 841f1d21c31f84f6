// Encodes one alternative of a variant as its index and its fields.
#pragma once

#include <variant>

#include "base/codec.h"

namespace coflow {

template <typename Variant, typename Message, size_t kIndex = 0>
void EncodeTagged(std::vector<std::byte>& output, const Message& message) {
  if constexpr (std::is_same_v<Message, std::variant_alternative_t<kIndex, Variant>>) {
    Encoder{output}(kIndex, message);
  } else {
    EncodeTagged<Variant, Message, kIndex + 1>(output, message);
  }
}

// Decodes one message and passes it to `visitor` if it is valid.
template <typename Variant, typename Visitor>
void DecodeTagged(Decoder& decoder, Visitor&& visitor) {
  size_t tag = 0;
  decoder(tag);
  decoder.Require(tag < std::variant_size_v<Variant>);
  const auto decode = [&]<typename Message>(Message message) {
    decoder(message);
    if (decoder.IsValid()) visitor(message);
  };
  [&]<size_t... kIndices>(std::index_sequence<kIndices...>) {
    ((tag == kIndices ? decode(std::variant_alternative_t<kIndices, Variant>{}) : void()), ...);
  }
  (std::make_index_sequence<std::variant_size_v<Variant>>{});
}

}  // namespace coflow
