// The native methods and the callbacks of a service and its requests.
#include <memory>
#include <utility>

#include "coflow_Native.h"
#include "jvm.h"
#include "record.h"

namespace coflow::jni {
namespace {

// coflow_reply copies a reply again, but into one allocation, whereas a coflow_buffer has three.
constexpr jint kMaxStackReplySize = 8 << 10;

// Reads the first fields of ServeOptions.encode or ServiceUpdate.encode.
coflow_served_shards ReadServedShards(RecordReader& record) {
  const auto shard_ids = record.ReadBlock<uint64_t>();
  return {.shard_ids = shard_ids.data(),
          .shard_id_count = shard_ids.size(),
          .version = record.ReadText(),
          .weight = record.ReadBlock<uint32_t>().data()};
}

// The constructor of Request reads the record. The caller must answer `request` if this throws.
void DispatchRequest(JNIEnv* env, jobject handler, coflow_request* request) {
  uint64_t shard_id = 0;
  const char* version = nullptr;
  const coflow_metadata_pair* pairs = nullptr;
  size_t pair_count = 0;
  ThrowIfFailed(env, coflow_get_shard_id(request, &shard_id));
  ThrowIfFailed(env, coflow_get_request_version(request, &version));
  ThrowIfFailed(env, coflow_get_metadata(request, &pairs, &pair_count));
  thread_local RecordWriter thread_record;
  RecordWriter& record = thread_record;
  record.Clear();
  record.AddNumbers(ToAddress(request), shard_id, request->shard_index, request->deadline_ns,
                    request->coflow_id, request->caller_host, request->caller_uid, pair_count);
  for (const coflow_metadata_pair& pair : std::span(pairs, pair_count)) {
    record.AddBlock(pair.key);
    record.AddBlock(pair.value);
  }
  record.AddBlock(ViewText(version));
  const auto separate_payload = record.AddPayload(env, request->payload);
  const jboolean is_taken =
      env->CallStaticBooleanMethod(GetSymbols().request_class, GetSymbols().dispatch_request,
                                   handler, record.GetBuffer(env), separate_payload.Get());
  ThrowIfPending(env);
  if (is_taken == 0) {
    coflow_fail_request(request, COFLOW_ERROR_INTERNAL,
                        "the handler failed, and so did the description of its error");
  }
}

void RunHandler(void* handler, coflow_request* request) {
  if (JNIEnv* env = GetThreadEnvironment()) {
    const UpcallScope scope(UpcallScope::Kind::kHandler);
    const bool is_dispatched = RunNativeCall(env, [&] {
      DispatchRequest(env, static_cast<jobject>(handler), request);
      return true;
    });
    if (is_dispatched) return;
    env->ExceptionClear();
  }
  coflow_fail_request(request, COFLOW_ERROR_RESOURCE_EXHAUSTED, "the JVM is out of memory");
}

void ReportCancellation(void* request) {
  JNIEnv* env = GetThreadEnvironment();
  if (env == nullptr) return;
  env->CallStaticVoidMethod(GetSymbols().request_handle_class, GetSymbols().handle_cancellation,
                            ToAddress(request));
  env->ExceptionClear();
}

// Java has given up the request, so a failure to prepare its answer must fail it. The result of
// `prepare` answers it.
template <typename Preparation>
void AnswerRequest(JNIEnv* env, jlong address, Preparation prepare) {
  auto* request = ToPointer<coflow_request>(address);
  RunNativeCall(env, [&] { ThrowIfFailed(env, prepare()(std::exchange(request, nullptr))); });
  if (request != nullptr)
    coflow_fail_request(request, COFLOW_ERROR_INTERNAL, "cannot copy the answer");
}

coflow_error ReplyWithOwnedBytes(coflow_request* request, const void* data, size_t size,
                                 coflow_release_callback release, void* owner) {
  coflow_buffer* buffer = nullptr;
  if (const coflow_error error = coflow_create_buffer(data, size, release, owner, &buffer))
    return coflow_fail_request(request, error, coflow_get_error_message());
  const coflow_error error = coflow_reply_with_buffer(request, buffer);
  coflow_free_buffer(buffer);
  return error;
}

// `fill` writes the `size` bytes of the reply.
template <typename Fill>
void ReplyWithCopy(JNIEnv* env, jlong request, jint size, Fill fill) {
  if (size <= kMaxStackReplySize) {
    jbyte copy[kMaxStackReplySize];
    return AnswerRequest(env, request, [&] {
      fill(copy);
      ThrowIfPending(env);
      return [&](coflow_request* answered) { return coflow_reply(answered, copy, size); };
    });
  }
  AnswerRequest(env, request, [&] {
    auto copy = std::make_unique_for_overwrite<jbyte[]>(size);
    fill(copy.get());
    ThrowIfPending(env);
    return [size, data = copy.release()](coflow_request* answered) {
      const auto delete_copy = [](void* bytes) { delete[] static_cast<jbyte*>(bytes); };
      return ReplyWithOwnedBytes(answered, data, size, delete_copy, data);
    };
  });
}

}  // namespace
}  // namespace coflow::jni

using namespace coflow::jni;

void Java_coflow_Native_serve(JNIEnv* env, jclass, jlong client, jbyteArray service,
                              jbyteArray options, jobject handler) {
  RunNativeCall(env, [&] {
    const Text name(env, service);
    RecordReader record(env, options);
    const coflow_served_shards shards = ReadServedShards(record);
    const auto allowed_uids = record.ReadBlock<uint32_t>();
    const coflow_serve_options converted{.allowed_uids = allowed_uids.data(),
                                         .allowed_uid_count = allowed_uids.size(),
                                         .thread_count = record.ReadNumber<uint32_t>(),
                                         .allow_all_users = record.ReadNumber<uint8_t>()};
    const auto concurrency = record.ReadNumber<uint32_t>();
    ThrowIfFailed(
        env, coflow_serve_with_release(ToPointer<coflow_client>(client), name.Get(), RunHandler,
                                       CreateGlobalReference(env, handler), DeleteGlobalReference,
                                       &converted, concurrency, &shards));
  });
}

void Java_coflow_Native_updateService(JNIEnv* env, jclass, jlong client, jbyteArray service,
                                      jbyteArray update) {
  RunNativeCall(env, [&] {
    RecordReader record(env, update);
    const coflow_served_shards shards = ReadServedShards(record);
    const char* current_version = record.ReadText();
    ThrowIfFailed(env, coflow_update_service(ToPointer<coflow_client>(client),
                                             Text(env, service).Get(), current_version, &shards));
  });
}

void Java_coflow_Native_stopServing(JNIEnv* env, jclass, jlong client, jbyteArray service,
                                    jbyteArray version, jlong timeout_ns, jboolean may_wait) {
  RunNativeCall(env, [&] {
    const auto stop = may_wait != 0 ? coflow_stop_serving_version : coflow_retire_service;
    ThrowIfFailed(env, stop(ToPointer<coflow_client>(client), Text(env, service).Get(),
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

void Java_coflow_Native_freeWorkerIfCancelled(JNIEnv*, jclass, jlong request) {
  coflow_free_worker_if_cancelled(ToPointer<coflow_request>(request));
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

// Only the replies keep a global reference, so one collection frees a buffer that none of them
// uses.
void Java_coflow_Native_replyWithSharedPayload(JNIEnv* env, jclass, jlong request, jobject buffer,
                                               jint size) {
  AnswerRequest(env, request, [&] {
    const void* data = env->GetDirectBufferAddress(buffer);
    jobject owner = size <= kMaxStackReplySize ? nullptr : CreateGlobalReference(env, buffer);
    return [=](coflow_request* answered) {
      if (owner == nullptr) return coflow_reply(answered, data, size);
      return ReplyWithOwnedBytes(answered, data, size, DeleteGlobalReference, owner);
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
