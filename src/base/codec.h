// The compact encoding of datagrams, log records and client messages.
//
// A message lists its fields once, in `template <typename Codec> void Serialize(Codec& codec)`, as
// `codec(first, second)`. Integers, enums and times are LEB128 (signed ones zigzag); Fixed64 is 8
// bytes, little-endian; strings, spans and vectors have a count prefix; an optional has a flag.
// Foreign types define `Serialize(Codec&, T&)` in their namespace instead.
#pragma once

#include <array>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "base/payload.h"

namespace coflow {

// Times are limited so that sums of a few cannot overflow.
inline constexpr Duration kMaxEncodedDuration((int64_t{1} << 61) - 1);

// For uniformly random values, which LEB128 would expand.
struct Fixed64 {
  uint64_t& value;
};

// Packs up to 64 booleans into one integer, the first in the lowest bit.
template <typename Codec, typename... Flags>
void SerializeFlags(Codec& codec, Flags&... flags) {
  uint64_t bits = 0;
  int index = 0;
  ((bits |= uint64_t{flags} << index++), ...);
  codec(bits);
  if constexpr (Codec::kIsDecoder) {
    index = 0;
    ((flags = ((bits >> index++) & 1) != 0), ...);
  }
}

// Fields that were added at the end of a released message. They keep their default values if the
// message comes from an earlier release.
template <typename Codec, typename... Fields>
void SerializeTrailingFields(Codec& codec, Fields&&... fields) {
  if constexpr (requires { codec.GetRemainingSize(); }) {
    if (codec.GetRemainingSize() == 0) return;
  }
  codec(std::forward<Fields>(fields)...);
}

// Appends to a vector.
class Encoder {
 public:
  static constexpr bool kIsDecoder = false;

  explicit Encoder(std::vector<std::byte>& output) : output_(output) {}

  template <typename... Fields>
  void operator()(const Fields&... fields) {
    ++depth_;
    (Put(fields), ...);
    if (--depth_ == 0) FlushPending();
  }
  void PutRaw(Bytes bytes) {
    FlushPending();
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }
  // Appends the field that follows all others, without a size.
  void PutTail(Bytes bytes) {
    PutRaw(bytes);
    tail_offset_ = output_.size() - bytes.size();
  }
  [[nodiscard]] std::optional<size_t> GetTailOffset() const { return tail_offset_; }
  // A constraint that only the decoder checks.
  void Require(bool /*condition*/) {}

 private:
  static constexpr size_t kMaxVarintBytes = 10;

  void FlushPending() {
    output_.insert(output_.end(), pending_.begin(), pending_.begin() + pending_size_);
    pending_size_ = 0;
  }
  std::byte* ReserveNumber() {
    if (pending_size_ + kMaxVarintBytes > pending_.size()) FlushPending();
    return &pending_[pending_size_];
  }
  void PutVarint(uint64_t value) {
    std::byte* end = ReserveNumber();
    for (; value >= 0x80; value >>= 7) *end++ = static_cast<std::byte>(value | 0x80);
    *end++ = static_cast<std::byte>(value);
    pending_size_ = end - pending_.data();
  }
  void Put(const Fixed64& field) {
    std::memcpy(ReserveNumber(), &field.value, sizeof field.value);
    pending_size_ += sizeof field.value;
  }
  void Put(const Duration& field) { Put(field.count()); }
  void Put(const Time& field) { Put(field.time_since_epoch()); }
  void Put(const std::string& field) { Put(std::as_bytes(std::span(field))); }
  void Put(const Bytes& field) {
    PutVarint(field.size());
    PutRaw(field);
  }
  template <typename T>
  void Put(const std::vector<T>& field) {
    PutVarint(field.size());
    for (const T& element : field) Put(element);
  }
  template <typename T>
  void Put(const std::optional<T>& field) {
    Put(field.has_value());
    if (field) Put(*field);
  }
  template <typename T>
  void Put(const T& field) {
    if constexpr (std::is_signed_v<T>) {
      const int64_t value = field;
      PutVarint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      PutVarint(static_cast<uint64_t>(field));
    } else if constexpr (requires(T & message) { message.Serialize(*this); }) {
      const_cast<T&>(field).Serialize(*this);  // Serialize only reads when given an Encoder.
    } else {
      Serialize(*this, const_cast<T&>(field));
    }
  }

  std::vector<std::byte>& output_;
  // Numbers collect here until the outermost call returns; the vector costs more for each byte.
  std::array<std::byte, 128> pending_{};
  size_t pending_size_ = 0;
  int depth_ = 0;
  std::optional<size_t> tail_offset_;
};

// Reads untrusted bytes. After a failure every field reads as zero and IsValid is false. Decoded
// spans point into the input. Enums are not range-checked; use Require.
class Decoder {
 public:
  static constexpr bool kIsDecoder = true;

  explicit Decoder(Bytes input, Bytes tail = {}) : input_(input), tail_(tail) {}

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    (Get(fields), ...);
  }
  Bytes GetRaw(uint64_t size) {
    Require(size <= input_.size());
    if (!is_valid_) return {};
    const Bytes bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }
  [[nodiscard]] Bytes GetTail() const { return tail_; }
  void Require(bool condition) {
    if (condition) return;
    is_valid_ = false;
    input_ = {};
  }
  [[nodiscard]] bool IsValid() const { return is_valid_; }
  [[nodiscard]] size_t GetRemainingSize() const { return input_.size(); }

 private:
  uint64_t GetVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<uint64_t>(input_.front());
      input_ = input_.subspan(1);
      value |= (byte & 0x7F) << shift;
      if (byte < 0x80) return value;
    }
    Require(false);
    return 0;
  }
  void Get(Fixed64& field) {
    field.value = 0;
    const Bytes bytes = GetRaw(sizeof field.value);
    if (is_valid_) std::memcpy(&field.value, bytes.data(), sizeof field.value);
  }
  void Get(Duration& field) {
    int64_t count = 0;
    Get(count);
    Require(Duration(count) >= -kMaxEncodedDuration && Duration(count) <= kMaxEncodedDuration);
    field = Duration(is_valid_ ? count : 0);
  }
  void Get(Time& field) {
    Duration since_epoch{};
    Get(since_epoch);
    field = Time(since_epoch);
  }
  void Get(Bytes& field) { field = GetRaw(GetVarint()); }
  void Get(std::string& field) {
    const Bytes bytes = GetRaw(GetVarint());
    field.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  template <typename T>
  void Get(std::vector<T>& field) {
    const uint64_t count = GetVarint();
    Require(count <= input_.size());
    field.clear();
    for (uint64_t index = 0; index < count && is_valid_; ++index) Get(field.emplace_back());
  }
  template <typename T>
  void Get(std::optional<T>& field) {
    field.reset();
    if (GetVarint() != 0) Get(field.emplace());
  }
  template <typename T>
  void Get(T& field) {
    if constexpr (std::is_enum_v<T>) {
      std::underlying_type_t<T> value{};
      Get(value);
      field = static_cast<T>(value);
    } else if constexpr (std::is_signed_v<T>) {
      const uint64_t bits = GetVarint();
      const auto value = static_cast<int64_t>((bits >> 1) ^ (0 - (bits & 1)));
      Require(value >= std::numeric_limits<T>::min() && value <= std::numeric_limits<T>::max());
      field = static_cast<T>(is_valid_ ? value : 0);
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t value = GetVarint();
      Require(value <= uint64_t{std::numeric_limits<T>::max()});
      field = static_cast<T>(is_valid_ ? value : 0);
    } else if constexpr (requires { field.Serialize(*this); }) {
      field.Serialize(*this);
    } else {
      Serialize(*this, field);
    }
  }

  Bytes input_;
  Bytes tail_;
  bool is_valid_ = true;
};

template <typename... Fields>
std::vector<std::byte> Encode(const Fields&... fields) {
  std::vector<std::byte> bytes;
  Encoder{bytes}(fields...);
  return bytes;
}

}  // namespace coflow
