// The native methods that start and end a client.
#include <bit>

#include "coflow_Native.h"
#include "jvm.h"
#include "record.h"

using namespace coflow::jni;

jlong Java_coflow_Native_connect(JNIEnv* env, jclass, jbyteArray socket_path) {
  return RunNativeCall(env, [&] {
    coflow_client* client = nullptr;
    ThrowIfFailed(env, coflow_connect(Text(env, socket_path).Get(), &client));
    return ToAddress(client);
  });
}

jlong Java_coflow_Native_startEmbedded(JNIEnv* env, jclass, jbyteArray options) {
  return RunNativeCall(env, [&] {
    RecordReader record(env, options);
    const char* cluster_file = record.ReadText();
    const char* host = record.ReadText();
    const char* data_directory = record.ReadText();
    const char* socket_path = record.ReadText();
    coflow_client* client = nullptr;
    ThrowIfFailed(env,
                  coflow_start_embedded(cluster_file, host, data_directory, socket_path, &client));
    return ToAddress(client);
  });
}

jlong Java_coflow_Native_joinCluster(JNIEnv* env, jclass, jbyteArray options) {
  return RunNativeCall(env, [&] {
    RecordReader record(env, options);
    const coflow_join_options converted{
        .seeds = record.ReadText(),
        .key_file = record.ReadText(),
        .name = record.ReadText(),
        .rack = record.ReadText(),
        .zone = record.ReadText(),
        .bind_address = record.ReadText(),
        .address = record.ReadText(),
        .link_mbps = std::bit_cast<double>(record.ReadNumber<int64_t>()),
        .metrics_address = record.ReadText(),
        .socket_path = record.ReadText()};
    coflow_client* client = nullptr;
    ThrowIfFailed(env, coflow_join_cluster(&converted, &client));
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
