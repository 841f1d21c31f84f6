#include "jvm.h"

#include <pthread.h>

#include <array>
#include <csignal>
#include <utility>

#include "coflow_Native.h"

namespace coflow::jni {
namespace {

constexpr jint kJniVersion = JNI_VERSION_10;

JavaVM* virtual_machine;
Symbols symbols;
// Its destructor runs after those of the thread's thread_local variables, which may need the JVM.
pthread_key_t attachment_key;
sigset_t java_signal_mask;
thread_local UpcallScope::Kind upcall_kind = UpcallScope::Kind::kNone;

void ResolveSymbols(JNIEnv* env) {
  const auto require = [env](auto value) {
    ThrowIfPending(env);
    return value;
  };
  const auto find_class = [&](const char* name) {
    const LocalReference<jclass> found(env, require(env->FindClass(name)));
    return static_cast<jclass>(CreateGlobalReference(env, found.Get()));
  };
  const auto find_method = [&](jclass owner, const char* name, const char* signature) {
    return require(env->GetMethodID(owner, name, signature));
  };
  const auto find_static_method = [&](jclass owner, const char* name, const char* signature) {
    return require(env->GetStaticMethodID(owner, name, signature));
  };
  symbols.put_buffer = find_method(find_class("java/nio/ByteBuffer"), "put",
                                   "(Ljava/nio/ByteBuffer;)Ljava/nio/ByteBuffer;");
  symbols.exception_class = find_class("coflow/CoflowException");
  symbols.create_exception = find_method(symbols.exception_class, "<init>", "(I[B)V");
  symbols.update_class = find_class("coflow/GatherUpdate");
  symbols.create_update = find_method(symbols.update_class, "<init>", "(IIZJI[I[B)V");
  symbols.request_class = find_class("coflow/Request");
  symbols.dispatch_request = find_static_method(symbols.request_class, "dispatch",
                                                "(Lcoflow/Handler;Ljava/nio/ByteBuffer;[B)Z");
  const jclass gather_class = find_class("coflow/RunningGather");
  symbols.handle_replies =
      find_method(gather_class, "handleReplies", "(ILjava/nio/ByteBuffer;[B)V");
  symbols.handle_update = find_method(gather_class, "handleUpdate", "(Lcoflow/GatherUpdate;Z)V");
  symbols.handle_error = find_method(gather_class, "handleError", "(Ljava/lang/Throwable;Z)V");
  symbols.request_handle_class = find_class("coflow/RequestHandle");
  symbols.handle_cancellation =
      find_static_method(symbols.request_handle_class, "handleCancellation", "(J)V");
  symbols.native_class = find_class("coflow/Native");
  symbols.initialize_thread = find_static_method(symbols.native_class, "initializeThread", "()V");
}

// The JVM would look these up at their first calls, which needs memory. They end a gather or a
// request, and so must work with a full heap.
void RegisterCleanupMethods(JNIEnv* env) {
  const auto describe = [](const char* name, const char* signature, auto* function) {
    return JNINativeMethod{const_cast<char*>(name), const_cast<char*>(signature),
                           reinterpret_cast<void*>(function)};
  };
  const std::array methods{
      describe("cancelGather", "(J)V", Java_coflow_Native_cancelGather),
      describe("freeGather", "(J)V", Java_coflow_Native_freeGather),
      describe("failUnreportedGathers", "()V", Java_coflow_Native_failUnreportedGathers),
      describe("releaseRequest", "(J)V", Java_coflow_Native_releaseRequest),
      describe("replyWithArray", "(J[BII)V", Java_coflow_Native_replyWithArray),
      describe("replyWithBuffer", "(JLjava/nio/ByteBuffer;I)V", Java_coflow_Native_replyWithBuffer),
      describe("replyWithSharedPayload", "(JLjava/nio/ByteBuffer;I)V",
               Java_coflow_Native_replyWithSharedPayload),
      describe("failRequest", "(JI[B)V", Java_coflow_Native_failRequest)};
  env->RegisterNatives(symbols.native_class, methods.data(), methods.size());
  ThrowIfPending(env);
}

}  // namespace

const Symbols& GetSymbols() { return symbols; }

JNIEnv* GetThreadEnvironment() {
  void* attached = nullptr;
  if (virtual_machine->GetEnv(&attached, kJniVersion) == JNI_OK)
    return static_cast<JNIEnv*>(attached);
  // The library's threads block signals, and a program that Java code starts would inherit that.
  pthread_sigmask(SIG_SETMASK, &java_signal_mask, nullptr);
  char name[] = "coflow";
  JavaVMAttachArgs arguments{.version = kJniVersion, .name = name};
  if (virtual_machine->AttachCurrentThreadAsDaemon(&attached, &arguments) != JNI_OK) return nullptr;
  pthread_setspecific(attachment_key, attached);
  auto* env = static_cast<JNIEnv*>(attached);
  env->CallStaticVoidMethod(symbols.native_class, symbols.initialize_thread);
  env->ExceptionClear();
  return env;
}

void ThrowError(JNIEnv* env, coflow_error code, std::string_view message) {
  const auto text = CreateText(env, message);
  const LocalReference<jthrowable> exception(
      env, env->NewObject(symbols.exception_class, symbols.create_exception, code, text.Get()));
  if (exception.Get() != nullptr) env->Throw(exception.Get());
  throw PendingException();
}

void ThrowIfFailed(JNIEnv* env, coflow_error code) {
  if (code != COFLOW_OK) ThrowError(env, code, coflow_get_error_message());
}

void ThrowOutOfMemory(JNIEnv* env) {
  ThrowError(env, COFLOW_ERROR_RESOURCE_EXHAUSTED, "out of native memory");
}

jobject CreateGlobalReference(JNIEnv* env, jobject object) {
  jobject reference = env->NewGlobalRef(object);
  if (reference == nullptr) throw std::bad_alloc();
  return reference;
}

void DeleteGlobalReference(void* reference) {
  if (JNIEnv* env = GetThreadEnvironment()) env->DeleteGlobalRef(static_cast<jobject>(reference));
}

LocalReference<jbyteArray> CreateByteArray(JNIEnv* env, coflow_bytes bytes) {
  const auto size = static_cast<jsize>(bytes.size);
  jbyteArray array = env->NewByteArray(size);
  if (array == nullptr) throw PendingException();
  env->SetByteArrayRegion(array, 0, size, static_cast<const jbyte*>(bytes.data));
  return {env, array};
}

LocalReference<jbyteArray> CreateText(JNIEnv* env, std::string_view text) {
  if (text.empty()) return {env, nullptr};
  return CreateByteArray(env, ViewText(text));
}

std::vector<char> ReadByteArray(JNIEnv* env, jbyteArray array) {
  if (array == nullptr) return {};
  const jsize size = env->GetArrayLength(array);
  std::vector<char> bytes(size);
  env->GetByteArrayRegion(array, 0, size, reinterpret_cast<jbyte*>(bytes.data()));
  return bytes;
}

UpcallScope::UpcallScope(Kind kind) : previous_kind_(std::exchange(upcall_kind, kind)) {}

UpcallScope::~UpcallScope() { upcall_kind = previous_kind_; }

}  // namespace coflow::jni

using namespace coflow::jni;

JNIEXPORT jint JNI_OnLoad(JavaVM* machine, void* /*reserved*/) {
  virtual_machine = machine;
  pthread_sigmask(SIG_BLOCK, nullptr, &java_signal_mask);
  const auto detach_thread = [](void*) { virtual_machine->DetachCurrentThread(); };
  if (pthread_key_create(&attachment_key, detach_thread) != 0) return JNI_ERR;
  try {
    ResolveSymbols(GetThreadEnvironment());
    RegisterCleanupMethods(GetThreadEnvironment());
  } catch (...) {
    return JNI_ERR;
  }
  return kJniVersion;
}

jboolean Java_coflow_Native_isInCallback(JNIEnv*, jclass) {
  return upcall_kind == UpcallScope::Kind::kCallback;
}

jboolean Java_coflow_Native_isInHandler(JNIEnv*, jclass) {
  return upcall_kind == UpcallScope::Kind::kHandler;
}
