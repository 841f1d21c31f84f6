// Encodes one alternative of a variant as its index and its fields.
#pragma once

#include <variant>

#include "base/codec.h"

namespace coflow {

// The index of `Message` in `Variant`.
template <typename Variant, typename Message>
inline constexpr size_t kTagOf = []<typename... Messages>(const std::variant<Messages...>*) {
  static_assert((std::is_same_v<Message, Messages> || ...));
  size_t index = 0;
  static_cast<void>(((std::is_same_v<Message, Messages> || (++index, false)) || ...));
  return index;
}(static_cast<const Variant*>(nullptr));

template <typename Variant, typename Message>
void EncodeTagged(std::vector<std::byte>& output, const Message& message) {
  Encoder{output}(kTagOf<Variant, Message>, message);
}

// Decodes the alternative with the index `tag`, if there is one, and passes it to `visitor` if it
// is valid.
template <typename Variant, typename Visitor>
void DecodeAlternative(size_t tag, Decoder& decoder, Visitor&& visitor) {
  const auto decode = [&]<typename Message>(Message message) {
    decoder(message);
    if (decoder.IsValid()) visitor(message);
  };
  [&]<size_t... kIndices>(std::index_sequence<kIndices...>) {
    ((tag == kIndices ? decode(std::variant_alternative_t<kIndices, Variant>{}) : void()), ...);
  }
  (std::make_index_sequence<std::variant_size_v<Variant>>{});
}

// Decodes one message and passes it to `visitor` if it is valid.
template <typename Variant, typename Visitor>
void DecodeTagged(Decoder& decoder, Visitor&& visitor) {
  size_t tag = 0;
  decoder(tag);
  decoder.Require(tag < std::variant_size_v<Variant>);
  DecodeAlternative<Variant>(tag, decoder, visitor);
}

}  // namespace coflow
