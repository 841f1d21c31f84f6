// The native methods and the callbacks of a gather's caller.
#include <mutex>
#include <utility>

#include "coflow_Native.h"
#include "jvm.h"
#include "record.h"

namespace coflow::jni {
namespace {

// A batch of results stays in the processor's cache until Java has copied it.
constexpr size_t kMaxBatchSize = 32 << 10;

// The context of a gather's callbacks. The last of them deletes it.
struct GatherContext {
  GatherContext(JNIEnv* env, jobject running_gather)
      : gather(CreateGlobalReference(env, running_gather)) {}
  GatherContext(const GatherContext&) = delete;
  GatherContext& operator=(const GatherContext&) = delete;
  ~GatherContext() { DeleteGlobalReference(gather); }

  jobject gather;  // A RunningGather.
  bool is_streaming = false;
  bool reports_every_update = false;
  // Only the final update uses the following, because another one can overlap a result.
  RecordWriter batch;
  jint batch_result_count = 0;
  bool has_lost_result = false;
  GatherContext* next_unreported = nullptr;
};

// The gathers that ended on a thread that the JVM refused to attach, as when its heap is full.
std::mutex unreported_mutex;
GatherContext* first_unreported = nullptr;

// Fails the future with the pending exception, as when the Java heap has no room for a reply.
void ReportPendingException(JNIEnv* env, const GatherContext& context, bool is_final) {
  const LocalReference<jthrowable> error(env, env->ExceptionOccurred());
  env->ExceptionClear();
  env->CallVoidMethod(context.gather, GetSymbols().handle_error, error.Get(), jboolean{is_final});
  env->ExceptionClear();
}

// Runs `body`, which may call the RunningGather, and returns whether it succeeded.
template <typename Body>
bool CallGather(const GatherContext& context, bool is_final, Body body) {
  JNIEnv* env = GetThreadEnvironment();
  if (env == nullptr) return false;
  const UpcallScope scope(UpcallScope::Kind::kCallback);
  const bool has_succeeded = RunNativeCall(env, [&] {
    body(env);
    return true;
  });
  if (!has_succeeded) ReportPendingException(env, context, is_final);
  return has_succeeded;
}

void FlushResults(JNIEnv* env, GatherContext& context, jbyteArray separate_payload) {
  if (context.batch_result_count == 0) return;
  env->CallVoidMethod(context.gather, GetSymbols().handle_replies,
                      std::exchange(context.batch_result_count, 0), context.batch.GetBuffer(env),
                      separate_payload);
  context.batch.Clear();
  ThrowIfPending(env);
}

// The constructors of Reply and ReplyTiming read the record.
void AddResult(JNIEnv* env, GatherContext& context, const coflow_shard_result& result) {
  coflow_reply_timing timing{};
  ThrowIfFailed(env, coflow_get_reply_timing(&result, &timing));
  context.batch.AddNumbers(result.shard_index, result.host, result.error, timing.request_delay_ns,
                           timing.network_ns, timing.host_delay_ns, timing.queue_ns,
                           timing.handler_ns, timing.callback_delay_ns, timing.attempt_count,
                           timing.retry_count);
  const auto separate_payload = context.batch.AddPayload(
      env, result.error == COFLOW_OK ? result.payload : ViewText(result.error_message));
  ++context.batch_result_count;
  if (context.is_streaming || separate_payload.Get() != nullptr ||
      context.batch.GetSize() >= kMaxBatchSize) {
    FlushResults(env, context, separate_payload.Get());
  }
}

void ReportResult(void* opaque_context, const coflow_shard_result* result) {
  auto& context = *static_cast<GatherContext*>(opaque_context);
  if (context.has_lost_result) return;
  context.has_lost_result = !CallGather(context, /*is_final=*/false,
                                        [&](JNIEnv* env) { AddResult(env, context, *result); });
}

LocalReference<jintArray> CreateAbsentShards(JNIEnv* env, const coflow_gather_update& update) {
  const auto size = static_cast<jsize>(update.absent_shard_count);
  if (size == 0) return {env, nullptr};
  jintArray array = env->NewIntArray(size);
  if (array == nullptr) throw PendingException();
  env->SetIntArrayRegion(array, 0, size, reinterpret_cast<const jint*>(update.absent_shards));
  return {env, array};
}

void ReportUpdate(void* opaque_context, coflow_error error, const coflow_gather_update* update,
                  const char* version) {
  auto* context = static_cast<GatherContext*>(opaque_context);
  const bool is_final = error != COFLOW_OK || update->is_final;
  if (!is_final && !context->reports_every_update) return;
  if (is_final && GetThreadEnvironment() == nullptr) {
    const std::lock_guard lock(unreported_mutex);
    context->next_unreported = std::exchange(first_unreported, context);
    return;
  }
  const std::unique_ptr<GatherContext> owner(is_final ? context : nullptr);
  CallGather(*context, is_final, [&](JNIEnv* env) {
    ThrowIfFailed(env, error);
    if (is_final && context->has_lost_result) ThrowOutOfMemory(env);
    if (is_final) FlushResults(env, *context, nullptr);
    const auto absent_shards = CreateAbsentShards(env, *update);
    const auto version_text = CreateText(env, version);
    const Symbols& symbols = GetSymbols();
    const LocalReference<jobject> converted(
        env, env->NewObject(symbols.update_class, symbols.create_update, update->status,
                            update->miss_reason, update->at_risk, jlong{update->deadline_ns},
                            static_cast<jint>(update->reply_count), absent_shards.Get(),
                            version_text.Get()));
    ThrowIfPending(env);
    env->CallVoidMethod(context->gather, symbols.handle_update, converted.Get(),
                        jboolean{is_final});
    ThrowIfPending(env);
  });
}

// Reads a count, and then that many elements.
template <typename Read>
auto ReadList(RecordReader& record, Read read_element) {
  std::vector<decltype(read_element())> elements(record.ReadNumber<size_t>());
  for (auto& element : elements) element = read_element();
  return elements;
}

// `record` is from GatherOptions.encode.
coflow_gather_handle* StartGather(JNIEnv* env, coflow_client* client, RecordReader record,
                                  const coflow_request* parent, GatherContext* context) {
  const auto shards = ReadList(record, [&] {
    const auto replicas = record.ReadBlock<uint16_t>();
    return coflow_shard{replicas.data(), replicas.size()};
  });
  const auto shard_requests = ReadList(record, [&] { return record.ReadBytes(); });
  const auto metadata = ReadList(record, [&] {
    return coflow_metadata_pair{.key = record.ReadBytes(), .value = record.ReadBytes()};
  });
  const auto shard_ids = record.ReadBlock<uint64_t>();
  const auto preferred_hosts = record.ReadBlock<uint16_t>();
  const coflow_gather_options options{
      .service = record.ReadText(),
      .request = record.ReadBytes(),
      .timeout_ns = record.ReadNumber<int64_t>(),
      .shards = shards.data(),
      .shard_count = shards.size(),
      .shard_requests = shard_requests.empty() ? nullptr : shard_requests.data(),
      .parent = parent,
      .service_owner_uid = record.ReadBlock<uint32_t>().data(),
      .coflow_id = record.ReadNumber<uint64_t>(),
      .min_reply_count = record.ReadNumber<uint32_t>(),
      .weight = record.ReadNumber<uint32_t>()};
  const coflow_gather_extras extras{.expected_handler_time_ns = record.ReadNumber<int64_t>(),
                                    .metadata = metadata.data(),
                                    .metadata_count = metadata.size(),
                                    .shard_ids = shards.empty() ? nullptr : shard_ids.data(),
                                    .required_reply_count = record.ReadNumber<uint32_t>()};
  const coflow_shard_selection selection{.shard_ids = shard_ids.data(),
                                         .shard_id_count = shards.empty() ? shard_ids.size() : 0,
                                         .version = record.ReadText(),
                                         .preferred_hosts = preferred_hosts.data(),
                                         .preferred_host_count = preferred_hosts.size()};
  coflow_gather_handle* handle = nullptr;
  ThrowIfFailed(env, coflow_start_gather_shards(client, &options, &extras, &selection, ReportResult,
                                                ReportUpdate, context, &handle));
  return handle;
}

}  // namespace
}  // namespace coflow::jni

using namespace coflow::jni;

jlong Java_coflow_Native_startGather(JNIEnv* env, jclass, jlong client, jbyteArray options,
                                     jlong parent, jobject gather, jboolean is_streaming,
                                     jboolean reports_every_update) {
  return RunNativeCall(env, [&] {
    auto context = std::make_unique<GatherContext>(env, gather);
    context->is_streaming = is_streaming;
    context->reports_every_update = reports_every_update;
    const coflow_gather_handle* handle =
        StartGather(env, ToPointer<coflow_client>(client), RecordReader(env, options),
                    ToPointer<coflow_request>(parent), context.get());
    static_cast<void>(context.release());
    return ToAddress(handle);
  });
}

void Java_coflow_Native_failUnreportedGathers(JNIEnv*, jclass) {
  std::unique_lock lock(unreported_mutex);
  GatherContext* next = std::exchange(first_unreported, nullptr);
  lock.unlock();
  while (next != nullptr) {
    const std::unique_ptr<GatherContext> context(std::exchange(next, next->next_unreported));
    CallGather(*context, /*is_final=*/true, [](JNIEnv* env) {
      ThrowError(env, COFLOW_ERROR_RESOURCE_EXHAUSTED, "the JVM is out of memory");
    });
  }
}

void Java_coflow_Native_cancelGather(JNIEnv* env, jclass, jlong gather) {
  RunNativeCall(env, [&] {
    ThrowIfFailed(env, coflow_cancel_gather(ToPointer<coflow_gather_handle>(gather)));
  });
}

void Java_coflow_Native_freeGather(JNIEnv*, jclass, jlong gather) {
  coflow_free_gather_handle(ToPointer<coflow_gather_handle>(gather));
}
