// The native methods that start and end a client.
#include "coflow_Native.h"
#include "jvm.h"

using namespace coflow::jni;

jlong Java_coflow_Native_connect(JNIEnv* env, jclass, jbyteArray socket_path) {
  return RunNativeCall(env, [&] {
    coflow_client* client = nullptr;
    ThrowIfFailed(env, coflow_connect(Text(env, socket_path).Get(), &client));
    return ToAddress(client);
  });
}

jlong Java_coflow_Native_startEmbedded(JNIEnv* env, jclass, jobject options) {
  return RunNativeCall(env, [&] {
    const FieldReader fields(env, options);
    coflow_client* client = nullptr;
    ThrowIfFailed(env, coflow_start_embedded(fields.ReadText("clusterFile").Get(),
                                             fields.ReadText("host").Get(),
                                             fields.ReadText("dataDirectory").Get(),
                                             fields.ReadText("socketPath").Get(), &client));
    return ToAddress(client);
  });
}

jlong Java_coflow_Native_joinCluster(JNIEnv* env, jclass, jobject options) {
  return RunNativeCall(env, [&] {
    const FieldReader fields(env, options);
    coflow_client* client = nullptr;
    // The texts are temporaries that live until the end of the call.
    const auto join_cluster = [&](const coflow_join_options& converted) {
      ThrowIfFailed(env, coflow_join_cluster(&converted, &client));
    };
    join_cluster({.seeds = fields.ReadText("seeds").Get(),
                  .key_file = fields.ReadText("keyFile").Get(),
                  .name = fields.ReadText("name").Get(),
                  .rack = fields.ReadText("rack").Get(),
                  .zone = fields.ReadText("zone").Get(),
                  .bind_address = fields.ReadText("bindAddress").Get(),
                  .address = fields.ReadText("address").Get(),
                  .link_mbps = fields.ReadDouble("linkMbps"),
                  .metrics_address = fields.ReadText("metricsAddress").Get(),
                  .socket_path = fields.ReadText("socketPath").Get()});
    return ToAddress(client);
  });
}

void Java_coflow_Native_shutDownClient(JNIEnv*, jclass, jlong client) {
  coflow_shut_down_client(ToPointer<coflow_client>(client));
}

void Java_coflow_Native_closeClient(JNIEnv*, jclass, jlong client) {
  coflow_close_client(ToPointer<coflow_client>(client));
}

void Java_coflow_Native_allowConcurrentNotices(JNIEnv* env, jclass, jlong client) {
  RunNativeCall(env, [&] {
    ThrowIfFailed(env, coflow_allow_concurrent_notices(ToPointer<coflow_client>(client)));
  });
}

jint Java_coflow_Native_getHostId(JNIEnv* env, jclass, jlong client) {
  return RunNativeCall(env, [&] {
    uint16_t host_id = 0;
    ThrowIfFailed(env, coflow_get_host_id(ToPointer<coflow_client>(client), &host_id));
    return host_id;
  });
}

jint Java_coflow_Native_findHost(JNIEnv* env, jclass, jlong client, jbyteArray name) {
  return RunNativeCall(env, [&] {
    uint16_t host_id = 0;
    ThrowIfFailed(
        env, coflow_find_host(ToPointer<coflow_client>(client), Text(env, name).Get(), &host_id));
    return host_id;
  });
}
