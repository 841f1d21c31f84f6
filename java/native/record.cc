#include "record.h"

#include <algorithm>
#include <utility>

namespace coflow::jni {
namespace {

// Beyond this size, a second copy costs more than the JNI calls that create an array.
constexpr size_t kMaxInlinePayloadSize = 8 << 10;
constexpr int64_t kSeparateBlock = -2;

}  // namespace

void RecordWriter::AddBlock(coflow_bytes bytes) {
  AddNumbers(bytes.size);
  std::copy_n(static_cast<const std::byte*>(bytes.data), bytes.size,
              Extend(ComputePaddedSize(bytes.size)));
}

LocalReference<jbyteArray> RecordWriter::AddPayload(JNIEnv* env, coflow_bytes bytes) {
  if (bytes.size <= kMaxInlinePayloadSize) {
    AddBlock(bytes);
    return {env, nullptr};
  }
  AddNumbers(kSeparateBlock);
  return CreateByteArray(env, bytes);
}

jobject RecordWriter::GetBuffer(JNIEnv* env) {
  if (buffer_ != nullptr) return buffer_;
  const LocalReference<jobject> buffer(
      env, env->NewDirectByteBuffer(bytes_.get(), static_cast<jlong>(capacity_)));
  ThrowIfPending(env);
  return buffer_ = CreateGlobalReference(env, buffer.Get());
}

void RecordWriter::Reserve(size_t size) {
  const size_t capacity = std::max<size_t>(4 * size, 4 << 10);
  auto bytes = std::make_unique_for_overwrite<std::byte[]>(capacity);
  std::copy_n(bytes_.get(), size_, bytes.get());
  DeleteBuffer();
  bytes_ = std::move(bytes);
  capacity_ = capacity;
}

void RecordWriter::DeleteBuffer() {
  if (buffer_ != nullptr) DeleteGlobalReference(std::exchange(buffer_, nullptr));
}

}  // namespace coflow::jni
