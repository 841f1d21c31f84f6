// What every function of the JNI library needs: threads, references, arrays and exceptions.
#pragma once

#include <jni.h>

#include <cstdint>
#include <memory>
#include <new>
#include <string_view>
#include <vector>

#include "coflow/coflow.h"

namespace coflow::jni {

// Unwinds the C++ stack while an exception is pending in the JVM.
struct PendingException {};

// The classes and methods that the library calls. They are resolved when it is loaded, because its
// own threads cannot find the application's classes.
struct Symbols {
  jclass exception_class, update_class, request_class, request_handle_class, native_class;
  jmethodID create_exception, create_update, dispatch_request, handle_cancellation, handle_replies,
      handle_update, handle_error, initialize_thread, put_buffer;
};
const Symbols& GetSymbols();

// Attaches the thread to the JVM until it exits. Returns null if the JVM refuses it.
JNIEnv* GetThreadEnvironment();

inline void ThrowIfPending(JNIEnv* env) {
  if (env->ExceptionCheck()) throw PendingException();
}
// These three leave a CoflowException pending, and throw a PendingException.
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

inline coflow_bytes ViewText(std::string_view text) { return {text.data(), text.size()}; }

LocalReference<jbyteArray> CreateByteArray(JNIEnv* env, coflow_bytes bytes);
// Null for an empty text.
LocalReference<jbyteArray> CreateText(JNIEnv* env, std::string_view text);

// Null has no elements.
std::vector<char> ReadByteArray(JNIEnv* env, jbyteArray array);

// The C string of a byte array, which may be null.
class Text {
 public:
  Text(JNIEnv* env, jbyteArray array) : bytes_(ReadByteArray(env, array)) {
    if (array != nullptr) bytes_.push_back('\0');
  }

  [[nodiscard]] const char* Get() const { return bytes_.empty() ? nullptr : bytes_.data(); }

 private:
  std::vector<char> bytes_;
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
