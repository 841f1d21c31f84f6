// The format in which options, requests and replies cross between Java and C++.
//
// A JNI call costs more than decoding a whole record, so each side encodes many values and makes
// one call. A record is a sequence of fields in the machine's byte order, and its writer and its
// reader agree on their order. A *number* has 8 bytes. A *block* is its size as a number, its
// bytes, and 1 to 8 bytes of padding up to the next multiple of 8. Java pads with zeros, which
// terminate a text. A null block is only the size -1. A large block that is passed as a separate
// array is only the size -2.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "jvm.h"

namespace coflow::jni {

inline constexpr size_t kFieldSize = sizeof(int64_t);

constexpr size_t ComputePaddedSize(size_t size) { return (size / kFieldSize + 1) * kFieldSize; }

// Decodes a copy of what Java's RecordWriter has encoded. The results point into that copy.
class RecordReader {
 public:
  RecordReader(JNIEnv* env, jbyteArray record) : bytes_(ReadByteArray(env, record)) {}

  template <typename T>
  T ReadNumber() {
    int64_t value = 0;
    std::memcpy(&value, &bytes_[position_], kFieldSize);
    position_ += kFieldSize;
    return static_cast<T>(value);
  }

  // The data is null only for a null block.
  template <typename T>
  std::span<const T> ReadBlock() {
    const auto size = ReadNumber<int64_t>();
    if (size < 0) return {};
    const auto* elements = reinterpret_cast<const T*>(&bytes_[position_]);
    position_ += ComputePaddedSize(size);
    return {elements, size / sizeof(T)};
  }

  const char* ReadText() { return ReadBlock<char>().data(); }

  coflow_bytes ReadBytes() {
    const auto block = ReadBlock<char>();
    return {block.data(), block.size()};
  }

 private:
  std::vector<char> bytes_;
  size_t position_ = 0;
};

// Encodes fields for Java's RecordReader, in memory that it reuses.
class RecordWriter {
 public:
  RecordWriter() = default;
  RecordWriter(const RecordWriter&) = delete;
  RecordWriter& operator=(const RecordWriter&) = delete;
  ~RecordWriter() { DeleteBuffer(); }

  void AddNumbers(auto... values) {
    const int64_t numbers[] = {static_cast<int64_t>(values)...};
    std::memcpy(Extend(sizeof(numbers)), numbers, sizeof(numbers));
  }
  void AddBlock(coflow_bytes bytes);
  // As AddBlock. If the result is not null, it must be passed to Java's reader with the record.
  [[nodiscard]] LocalReference<jbyteArray> AddPayload(JNIEnv* env, coflow_bytes bytes);

  [[nodiscard]] size_t GetSize() const { return size_; }
  void Clear() { size_ = 0; }
  // A direct ByteBuffer of the record, which is valid until the next change.
  jobject GetBuffer(JNIEnv* env);

 private:
  std::byte* Extend(size_t size) {
    if (size_ + size > capacity_) Reserve(size_ + size);
    size_ += size;
    return &bytes_[size_ - size];
  }
  void Reserve(size_t size);
  void DeleteBuffer();

  std::unique_ptr<std::byte[]> bytes_;
  size_t size_ = 0;
  size_t capacity_ = 0;
  jobject buffer_ = nullptr;  // A global reference.
};

}  // namespace coflow::jni
