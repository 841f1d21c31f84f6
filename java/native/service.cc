// The native methods and the callbacks of a service and its requests.
#include <utility>

#include "coflow_Native.h"
#include "jvm.h"

namespace coflow::jni {
namespace {

// The shard ids, the version and the weight of a ServeOptions or a ServiceUpdate.
class ServedShards {
 public:
  explicit ServedShards(const FieldReader& fields)
      : shard_ids_(fields.ReadElements<uint64_t>("shardIds", "[J")),
        version_(fields.ReadText("version")),
        weight_(fields.ReadInt("weight")) {
    // An empty list needs an address, because NULL keeps the current one.
    if (shard_ids_) shard_ids_->reserve(1);
  }

  [[nodiscard]] coflow_served_shards GetView() const {
    return {.shard_ids = shard_ids_ ? shard_ids_->data() : nullptr,
            .shard_id_count = shard_ids_ ? shard_ids_->size() : 0,
            .version = version_.Get(),
            .weight = weight_ >= 0 ? reinterpret_cast<const uint32_t*>(&weight_) : nullptr};
  }

 private:
  std::optional<std::vector<uint64_t>> shard_ids_;
  Text version_;
  jint weight_;
};

// Null if there are no pairs.
LocalReference<jobjectArray> CreateMetadata(JNIEnv* env, const coflow_request* request) {
  const coflow_metadata_pair* pairs = nullptr;
  size_t pair_count = 0;
  ThrowIfFailed(env, coflow_get_metadata(request, &pairs, &pair_count));
  if (pair_count == 0) return {env, nullptr};
  const auto size = static_cast<jsize>(2 * pair_count);
  const LocalReference<jobjectArray> array(
      env, env->NewObjectArray(size, GetSymbols().byte_array_class, nullptr));
  ThrowIfPending(env);
  for (jsize index = 0; index < size; ++index) {
    const coflow_metadata_pair& pair = pairs[index / 2];
    const auto element = CreateByteArray(env, index % 2 == 0 ? pair.key : pair.value);
    env->SetObjectArrayElement(array.Get(), index, element.Get());
    ThrowIfPending(env);
  }
  return {env, env->NewLocalRef(array.Get())};
}

// The result owns `request`, unless it is null.
jobject CreateRequest(JNIEnv* env, coflow_request* request) {
  uint64_t shard_id = 0;
  const char* version = nullptr;
  ThrowIfFailed(env, coflow_get_shard_id(request, &shard_id));
  ThrowIfFailed(env, coflow_get_request_version(request, &version));
  const auto payload = CreateByteArray(env, request->payload);
  const auto version_text = CreateText(env, version);
  const auto metadata = CreateMetadata(env, request);
  return env->NewObject(GetSymbols().request_class, GetSymbols().create_request, ToAddress(request),
                        payload.Get(), static_cast<jlong>(shard_id),
                        static_cast<jint>(request->shard_index), jlong{request->deadline_ns},
                        static_cast<jlong>(request->coflow_id), jint{request->caller_host},
                        static_cast<jint>(request->caller_uid), version_text.Get(), metadata.Get());
}

void FailWithoutMemory(coflow_request* request) {
  coflow_fail_request(request, COFLOW_ERROR_RESOURCE_EXHAUSTED, "the JVM is out of memory");
}

void RunHandler(void* handler, coflow_request* request) {
  JNIEnv* env = GetThreadEnvironment();
  if (env == nullptr) return FailWithoutMemory(request);
  const UpcallScope scope(UpcallScope::Kind::kHandler);
  const LocalReference<jobject> converted(
      env, RunNativeCall(env, [&] { return CreateRequest(env, request); }));
  if (converted.Get() == nullptr) {
    env->ExceptionClear();
    return FailWithoutMemory(request);
  }
  env->CallVoidMethod(converted.Get(), GetSymbols().run_handler, static_cast<jobject>(handler));
  if (!env->ExceptionCheck()) return;
  env->ExceptionClear();
  env->CallVoidMethod(converted.Get(), GetSymbols().fail_request);
  env->ExceptionClear();
}

void ReportCancellation(void* request) {
  JNIEnv* env = GetThreadEnvironment();
  if (env == nullptr) return;
  env->CallStaticVoidMethod(GetSymbols().request_handle_class, GetSymbols().handle_cancellation,
                            ToAddress(request));
  env->ExceptionClear();
}

// Java has given up the request, so it must be answered even if `prepare` fails. The result of
// `prepare` answers it.
template <typename Preparation>
void AnswerRequest(JNIEnv* env, jlong address, Preparation prepare) {
  coflow_request* request = ToPointer<coflow_request>(address);
  RunNativeCall(env, [&] { ThrowIfFailed(env, prepare()(std::exchange(request, nullptr))); });
  if (request != nullptr)
    coflow_fail_request(request, COFLOW_ERROR_INTERNAL, "cannot copy the answer");
}

// `fill` writes the `size` bytes of the reply.
template <typename Fill>
void ReplyWithCopy(JNIEnv* env, jlong request, jint size, Fill fill) {
  AnswerRequest(env, request, [&] {
    auto copy = std::make_unique_for_overwrite<jbyte[]>(size);
    fill(copy.get());
    ThrowIfPending(env);
    return [size, data = copy.release()](coflow_request* answered) {
      const auto delete_copy = [](void* bytes) { delete[] static_cast<jbyte*>(bytes); };
      return coflow_reply_borrowed(answered, data, size, delete_copy, data);
    };
  });
}

}  // namespace
}  // namespace coflow::jni

using namespace coflow::jni;

void Java_coflow_Native_serve(JNIEnv* env, jclass, jlong client, jbyteArray service,
                              jobject options, jobject handler) {
  RunNativeCall(env, [&] {
    const FieldReader fields(env, options);
    const Text name(env, service);
    const ServedShards shards(fields);
    const coflow_served_shards shards_view = shards.GetView();
    const auto uids =
        fields.ReadElements<uint32_t>("allowedUids", "[I").value_or(std::vector<uint32_t>());
    const coflow_serve_options converted{
        .allowed_uids = uids.data(),
        .allowed_uid_count = uids.size(),
        .thread_count = static_cast<uint32_t>(fields.ReadInt("threadCount")),
        .allow_all_users = fields.ReadBoolean("allowsAllUsers")};
    const jint concurrency = fields.ReadInt("concurrency");
    ThrowIfFailed(
        env, coflow_serve_with_release(ToPointer<coflow_client>(client), name.Get(), RunHandler,
                                       CreateGlobalReference(env, handler), DeleteGlobalReference,
                                       &converted, concurrency, &shards_view));
  });
}

void Java_coflow_Native_updateService(JNIEnv* env, jclass, jlong client, jbyteArray service,
                                      jobject update) {
  RunNativeCall(env, [&] {
    const FieldReader fields(env, update);
    const ServedShards shards(fields);
    const coflow_served_shards shards_view = shards.GetView();
    ThrowIfFailed(env,
                  coflow_update_service(ToPointer<coflow_client>(client), Text(env, service).Get(),
                                        fields.ReadText("currentVersion").Get(), &shards_view));
  });
}

void Java_coflow_Native_stopServing(JNIEnv* env, jclass, jlong client, jbyteArray service,
                                    jbyteArray version, jlong timeout_ns) {
  RunNativeCall(env, [&] {
    ThrowIfFailed(
        env, coflow_stop_serving_version(ToPointer<coflow_client>(client), Text(env, service).Get(),
                                         Text(env, version).Get(), timeout_ns));
  });
}

void Java_coflow_Native_retainRequest(JNIEnv*, jclass, jlong request) {
  coflow_retain_request(ToPointer<coflow_request>(request));
}

void Java_coflow_Native_releaseRequest(JNIEnv*, jclass, jlong request) {
  coflow_release_request(ToPointer<coflow_request>(request));
}

jboolean Java_coflow_Native_isRequestCancelled(JNIEnv*, jclass, jlong request) {
  return coflow_is_request_cancelled(ToPointer<coflow_request>(request)) != 0;
}

void Java_coflow_Native_watchCancellation(JNIEnv* env, jclass, jlong address) {
  auto* request = ToPointer<coflow_request>(address);
  RunNativeCall(env, [&] {
    ThrowIfFailed(env, coflow_add_cancel_callback(request, ReportCancellation, request));
  });
}

// A critical section would save no copy, and must not last while coflow_reply waits for a callback.
void Java_coflow_Native_replyWithArray(JNIEnv* env, jclass, jlong request, jbyteArray array,
                                       jint offset, jint size) {
  ReplyWithCopy(env, request, size,
                [&](jbyte* copy) { env->GetByteArrayRegion(array, offset, size, copy); });
}

// The JVM makes the copy, because only it can tell whether the application has closed the memory
// segment or truncated the file behind a direct buffer.
void Java_coflow_Native_replyWithBuffer(JNIEnv* env, jclass, jlong request, jobject slice,
                                        jint size) {
  ReplyWithCopy(env, request, size, [&](jbyte* copy) {
    jobject destination = env->NewDirectByteBuffer(copy, size);
    ThrowIfPending(env);
    env->CallObjectMethod(destination, GetSymbols().put_buffer, slice);
  });
}

void Java_coflow_Native_replyWithSharedBuffer(JNIEnv* env, jclass, jlong request, jobject buffer) {
  AnswerRequest(env, request, [&] {
    const void* data = env->GetDirectBufferAddress(buffer);
    const jlong size = env->GetDirectBufferCapacity(buffer);
    return [=, owner = CreateGlobalReference(env, buffer)](coflow_request* answered) {
      return coflow_reply_borrowed(answered, data, size, DeleteGlobalReference, owner);
    };
  });
}

void Java_coflow_Native_failRequest(JNIEnv* env, jclass, jlong request, jint code,
                                    jbyteArray message) {
  AnswerRequest(env, request, [&] {
    return [code, text = Text(env, message)](coflow_request* answered) {
      return coflow_fail_request(answered, code, text.Get());
    };
  });
}
