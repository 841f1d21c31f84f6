// What every function of the JNI library needs: threads, references, arrays and exceptions.
#pragma once

#include <jni.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "coflow/coflow.h"

namespace coflow::jni {

// Unwinds the C++ stack while an exception is pending in the JVM.
struct PendingException {};

// The classes and methods that the library calls. They are resolved when it is loaded, because its
// own threads cannot find the application's classes.
struct Symbols {
  jclass byte_array_class, exception_class, update_class, request_class, request_handle_class,
      native_class;
  jmethodID create_exception, create_update, create_request, run_handler, fail_request,
      handle_cancellation, handle_reply, handle_update, handle_error, initialize_thread, put_buffer;
};
const Symbols& GetSymbols();

// Attaches the thread to the JVM until it exits. Returns null if the JVM refuses it.
JNIEnv* GetThreadEnvironment();

inline void ThrowIfPending(JNIEnv* env) {
  if (env->ExceptionCheck()) throw PendingException();
}
// These three throw a CoflowException.
[[noreturn]] void ThrowError(JNIEnv* env, coflow_error code, std::string_view message);
void ThrowIfFailed(JNIEnv* env, coflow_error code);
[[noreturn]] void ThrowOutOfMemory(JNIEnv* env);

// Runs `body`, and leaves its failure pending in the JVM.
template <typename Body>
auto RunNativeCall(JNIEnv* env, Body body) -> decltype(body()) {
  try {
    try {
      return body();
    } catch (const std::bad_alloc&) {
      ThrowOutOfMemory(env);
    }
  } catch (const PendingException&) {
    return decltype(body())();
  }
}

template <typename T>
T* ToPointer(jlong address) {
  return reinterpret_cast<T*>(address);
}
inline jlong ToAddress(const void* pointer) { return reinterpret_cast<jlong>(pointer); }

// The JVM frees no local reference of an attached thread by itself.
template <typename T>
class LocalReference {
 public:
  LocalReference(JNIEnv* env, jobject object) : env_(env), object_(static_cast<T>(object)) {}
  LocalReference(const LocalReference&) = delete;
  LocalReference& operator=(const LocalReference&) = delete;
  ~LocalReference() {
    if (object_ != nullptr) env_->DeleteLocalRef(object_);
  }

  [[nodiscard]] T Get() const { return object_; }

 private:
  JNIEnv* env_;
  T object_;
};

jobject CreateGlobalReference(JNIEnv* env, jobject object);
// A coflow_release_callback.
void DeleteGlobalReference(void* reference);

LocalReference<jbyteArray> CreateByteArray(JNIEnv* env, coflow_bytes bytes);
// Null for an empty text.
LocalReference<jbyteArray> CreateText(JNIEnv* env, std::string_view text);

// Copies a primitive array whose elements have the size of T. Null has no elements.
template <typename T>
std::vector<T> ReadArray(JNIEnv* env, jobject array) {
  if (array == nullptr) return {};
  const jsize size = env->GetArrayLength(static_cast<jarray>(array));
  std::vector<T> elements(size);
  if (size == 0) return elements;
  void* data = elements.data();
  if constexpr (sizeof(T) == sizeof(jbyte)) {
    env->GetByteArrayRegion(static_cast<jbyteArray>(array), 0, size, static_cast<jbyte*>(data));
  } else if constexpr (sizeof(T) == sizeof(jchar)) {
    env->GetCharArrayRegion(static_cast<jcharArray>(array), 0, size, static_cast<jchar*>(data));
  } else if constexpr (sizeof(T) == sizeof(jint)) {
    env->GetIntArrayRegion(static_cast<jintArray>(array), 0, size, static_cast<jint*>(data));
  } else {
    env->GetLongArrayRegion(static_cast<jlongArray>(array), 0, size, static_cast<jlong*>(data));
  }
  ThrowIfPending(env);
  return elements;
}

// The C string of a byte array, which may be null.
class Text {
 public:
  Text(JNIEnv* env, jobject array) : bytes_(ReadArray<char>(env, array)) {
    if (array != nullptr) bytes_.push_back('\0');
  }

  [[nodiscard]] const char* Get() const { return bytes_.empty() ? nullptr : bytes_.data(); }

 private:
  std::vector<char> bytes_;
};

// Copies the fields of an object of options. Each is read once, so a thread that changes the object
// meanwhile cannot make a size disagree with its array.
class FieldReader {
 public:
  FieldReader(JNIEnv* env, jobject object)
      : env_(env), object_(object), class_(env, env->GetObjectClass(object)) {}

  [[nodiscard]] jlong ReadLong(const char* name) const {
    return env_->GetLongField(object_, FindField(name, "J"));
  }
  [[nodiscard]] jint ReadInt(const char* name) const {
    return env_->GetIntField(object_, FindField(name, "I"));
  }
  [[nodiscard]] double ReadDouble(const char* name) const {
    return env_->GetDoubleField(object_, FindField(name, "D"));
  }
  [[nodiscard]] bool ReadBoolean(const char* name) const {
    return env_->GetBooleanField(object_, FindField(name, "Z"));
  }
  [[nodiscard]] Text ReadText(const char* name) const {
    return {env_, ReadObject(name, "[B").Get()};
  }
  // `signature` is that of the field. The result is empty if the field is null.
  template <typename T>
  [[nodiscard]] std::optional<std::vector<T>> ReadElements(const char* name,
                                                           const char* signature) const {
    const auto array = ReadObject(name, signature);
    if (array.Get() == nullptr) return std::nullopt;
    return ReadArray<T>(env_, array.Get());
  }
  template <typename T>
  [[nodiscard]] std::optional<std::vector<std::vector<T>>> ReadRows(const char* name,
                                                                    const char* signature) const {
    const auto field = ReadObject(name, signature);
    const auto array = static_cast<jobjectArray>(field.Get());
    if (array == nullptr) return std::nullopt;
    std::vector<std::vector<T>> rows(env_->GetArrayLength(array));
    for (size_t index = 0; index < rows.size(); ++index) {
      const LocalReference<jobject> row(env_, env_->GetObjectArrayElement(array, index));
      rows[index] = ReadArray<T>(env_, row.Get());
    }
    return rows;
  }

 private:
  [[nodiscard]] jfieldID FindField(const char* name, const char* signature) const;
  [[nodiscard]] LocalReference<jobject> ReadObject(const char* name, const char* signature) const {
    return {env_, env_->GetObjectField(object_, FindField(name, signature))};
  }

  JNIEnv* env_;
  jobject object_;
  LocalReference<jclass> class_;
};

// Records why libcoflow runs Java code on this thread, which decides whether that code may wait.
class UpcallScope {
 public:
  enum class Kind : uint8_t { kNone, kCallback, kHandler };

  explicit UpcallScope(Kind kind);
  UpcallScope(const UpcallScope&) = delete;
  UpcallScope& operator=(const UpcallScope&) = delete;
  ~UpcallScope();

 private:
  Kind previous_kind_;
};

}  // namespace coflow::jni
