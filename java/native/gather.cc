// The native methods and the callbacks of a gather's caller.
#include "coflow_Native.h"
#include "jvm.h"

namespace coflow::jni {
namespace {

// The context of a gather's callbacks. The last of them deletes it.
struct GatherContext {
  GatherContext(JNIEnv* env, jobject running_gather, bool has_update_callback)
      : gather(CreateGlobalReference(env, running_gather)),
        reports_every_update(has_update_callback) {}
  GatherContext(const GatherContext&) = delete;
  GatherContext& operator=(const GatherContext&) = delete;
  ~GatherContext() { DeleteGlobalReference(gather); }

  jobject gather;  // A RunningGather.
  bool reports_every_update;
  // The JVM refused a thread, so the Java side has missed a result.
  bool has_lost_result = false;
};

// Runs `body`, which calls the RunningGather. If it fails, as when the Java heap has no room for a
// reply, the future fails. Returns false if not even that was possible.
template <typename Body>
bool CallGather(const GatherContext& context, bool is_final, Body body) {
  JNIEnv* env = GetThreadEnvironment();
  if (env == nullptr) return false;
  const UpcallScope scope(UpcallScope::Kind::kCallback);
  RunNativeCall(env, [&] { body(env); });
  if (!env->ExceptionCheck()) return true;
  const LocalReference<jthrowable> error(env, env->ExceptionOccurred());
  env->ExceptionClear();
  env->CallVoidMethod(context.gather, GetSymbols().handle_error, error.Get(), jboolean{is_final});
  const bool is_reported = !env->ExceptionCheck();
  env->ExceptionClear();
  return is_reported;
}

void ReportResult(void* opaque_context, const coflow_shard_result* result) {
  auto& context = *static_cast<GatherContext*>(opaque_context);
  const bool is_reported = CallGather(context, /*is_final=*/false, [&](JNIEnv* env) {
    const auto bytes = result->error == COFLOW_OK ? CreateByteArray(env, result->payload)
                                                  : CreateText(env, result->error_message);
    env->CallVoidMethod(context.gather, GetSymbols().handle_reply,
                        static_cast<jint>(result->shard_index), jint{result->host}, result->error,
                        bytes.Get());
  });
  if (!is_reported) context.has_lost_result = true;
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
  const std::unique_ptr<GatherContext> owner(is_final ? context : nullptr);
  CallGather(*context, is_final, [&](JNIEnv* env) {
    ThrowIfFailed(env, error);
    if (is_final && context->has_lost_result) ThrowOutOfMemory(env);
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
  });
}

coflow_bytes ViewBytes(const std::vector<char>& bytes) { return {bytes.data(), bytes.size()}; }

// The C API takes one count for several arrays.
void ValidateSize(JNIEnv* env, const std::string& name, size_t size, size_t shard_count) {
  if (size == shard_count) return;
  ThrowError(env, COFLOW_ERROR_INVALID_ARGUMENT,
             name + " must have one element for each of " + std::to_string(shard_count) +
                 " shards, got " + std::to_string(size));
}

// A copy of a GatherOptions, and the C structures that point into it.
class ConvertedGatherOptions {
 public:
  ConvertedGatherOptions(JNIEnv* env, const FieldReader& fields)
      : service_(fields.ReadText("service")),
        version_(fields.ReadText("version")),
        request_(fields.ReadElements<char>("request", "[B").value_or(std::vector<char>())),
        shard_ids_(fields.ReadElements<uint64_t>("shardIds", "[J")),
        preferred_hosts_(fields.ReadElements<uint16_t>("preferredHosts", "[C")),
        replicas_(fields.ReadRows<uint16_t>("shards", "[[C")),
        shard_requests_(fields.ReadRows<char>("shardRequests", "[[B")),
        metadata_(fields.ReadRows<char>("metadata", "[[B")) {
    options = {.service = service_.Get(),
               .request = ViewBytes(request_),
               .timeout_ns = fields.ReadLong("timeoutNanos"),
               .coflow_id = static_cast<uint64_t>(fields.ReadLong("id")),
               .min_reply_count = static_cast<uint32_t>(fields.ReadInt("minReplyCount")),
               .weight = static_cast<uint32_t>(fields.ReadInt("weight"))};
    extras = {.expected_handler_time_ns = fields.ReadLong("expectedHandlerNanos"),
              .required_reply_count = static_cast<uint32_t>(fields.ReadInt("requiredReplyCount"))};
    selection = {.version = version_.Get()};
    if (const jlong uid = fields.ReadLong("serviceOwnerUid"); uid >= 0) {
      service_owner_uid_ = static_cast<uint32_t>(uid);
      options.service_owner_uid = &service_owner_uid_;
    }
    if (preferred_hosts_) {
      selection.preferred_hosts = preferred_hosts_->data();
      selection.preferred_host_count = preferred_hosts_->size();
    }
    AddShards(env);
    AddShardRequests(env);
    AddMetadata();
  }
  ConvertedGatherOptions(const ConvertedGatherOptions&) = delete;
  ConvertedGatherOptions& operator=(const ConvertedGatherOptions&) = delete;

  coflow_gather_options options;
  coflow_gather_extras extras;
  coflow_shard_selection selection;

 private:
  void AddShards(JNIEnv* env) {
    if (replicas_) {
      for (const auto& hosts : *replicas_) shards_.push_back({hosts.data(), hosts.size()});
      options.shards = shards_.data();
      options.shard_count = shards_.size();
    }
    if (!shard_ids_) return;
    if (replicas_) {
      ValidateSize(env, "shardIds", shard_ids_->size(), shards_.size());
      extras.shard_ids = shard_ids_->data();
    } else {
      selection.shard_ids = shard_ids_->data();
      selection.shard_id_count = shard_ids_->size();
    }
  }

  void AddShardRequests(JNIEnv* env) {
    if (!shard_requests_) return;
    ValidateSize(env, "shardRequests", shard_requests_->size(),
                 options.shard_count + selection.shard_id_count);
    for (const auto& request : *shard_requests_) request_views_.push_back(ViewBytes(request));
    options.shard_requests = request_views_.data();
  }

  void AddMetadata() {
    for (size_t index = 0; metadata_ && index + 1 < metadata_->size(); index += 2) {
      pairs_.push_back({ViewBytes((*metadata_)[index]), ViewBytes((*metadata_)[index + 1])});
    }
    extras.metadata = pairs_.data();
    extras.metadata_count = pairs_.size();
  }

  Text service_, version_;
  std::vector<char> request_;
  std::optional<std::vector<uint64_t>> shard_ids_;
  std::optional<std::vector<uint16_t>> preferred_hosts_;
  std::optional<std::vector<std::vector<uint16_t>>> replicas_;
  std::optional<std::vector<std::vector<char>>> shard_requests_, metadata_;
  uint32_t service_owner_uid_ = 0;
  std::vector<coflow_shard> shards_;
  std::vector<coflow_bytes> request_views_;
  std::vector<coflow_metadata_pair> pairs_;
};

}  // namespace
}  // namespace coflow::jni

using namespace coflow::jni;

jlong Java_coflow_Native_startGather(JNIEnv* env, jclass, jlong client, jobject options,
                                     jlong parent, jobject gather, jboolean reports_every_update) {
  return RunNativeCall(env, [&] {
    ConvertedGatherOptions converted(env, FieldReader(env, options));
    converted.options.parent = ToPointer<coflow_request>(parent);
    auto context = std::make_unique<GatherContext>(env, gather, reports_every_update);
    coflow_gather_handle* handle = nullptr;
    ThrowIfFailed(env,
                  coflow_start_gather_shards(ToPointer<coflow_client>(client), &converted.options,
                                             &converted.extras, &converted.selection, ReportResult,
                                             ReportUpdate, context.get(), &handle));
    static_cast<void>(context.release());
    return ToAddress(handle);
  });
}

void Java_coflow_Native_cancelGather(JNIEnv* env, jclass, jlong gather) {
  RunNativeCall(env, [&] {
    ThrowIfFailed(env, coflow_cancel_gather(ToPointer<coflow_gather_handle>(gather)));
  });
}

void Java_coflow_Native_freeGather(JNIEnv*, jclass, jlong gather) {
  coflow_free_gather_handle(ToPointer<coflow_gather_handle>(gather));
}
