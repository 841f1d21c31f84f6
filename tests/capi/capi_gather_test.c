/* Tests gathers and services, from C. Usage: capi_gather_test SOCKET0 SOCKET1 SOCKET2 */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */

#include <arpa/inet.h>
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include "expect.h"

static const int64_t kTimeoutNs = 60000000000;
static const uint16_t kHosts[] = {0, 1, 2};
static const coflow_shard kShards[] = {{&kHosts[1], 1}, {&kHosts[2], 1}};

static int has_text(coflow_bytes bytes, const char* text) {
  return bytes.size == strlen(text) && memcmp(bytes.data, text, bytes.size) == 0;
}

static void echo_request(void* context, coflow_request* request) {
  (void)context;
  if (has_text(request->payload, "fail")) {
    EXPECT_OK(coflow_fail_request(request, COFLOW_ERROR_NOT_FOUND, "no such index"));
  } else if (has_text(request->payload, "null")) {
    EXPECT_ERROR(coflow_reply(request, NULL, 1), COFLOW_ERROR_INVALID_ARGUMENT, "data");
  } else {
    EXPECT(request->caller_uid == geteuid());
    EXPECT_OK(coflow_reply(request, request->payload.data, request->payload.size));
  }
}

static coflow_gather_options make_options(const char* service, size_t shard_count) {
  const coflow_gather_options options = {
      .service = service, .timeout_ns = kTimeoutNs, .shards = kShards, .shard_count = shard_count};
  return options;
}

/* Runs a gather whose every reply must equal its request. */
static void expect_echoes(coflow_client* client, coflow_gather_options options) {
  options.request = (coflow_bytes){"query", 5};
  coflow_gather_result* result;
  EXPECT_OK(coflow_gather(client, &options, &result));
  EXPECT(result->update.status == COFLOW_STATUS_COMPLETE && result->update.is_final);
  EXPECT(result->shard_result_count == options.shard_count);
  for (size_t index = 0; index < options.shard_count; ++index) {
    const coflow_shard_result* shard = &result->shard_results[index];
    EXPECT(shard->error == COFLOW_OK && has_text(shard->payload, "query"));
    EXPECT(shard->host == options.shards[shard->shard_index].replicas[0]);
  }
  coflow_free_gather_result(result);
}

static void test_error_is_the_result_of_its_shard(coflow_client* lead) {
  const coflow_bytes requests[] = {{"fail", 4}, {"null", 4}};
  const coflow_error errors[] = {COFLOW_ERROR_NOT_FOUND, COFLOW_ERROR_INVALID_ARGUMENT};
  const char* const messages[] = {"no such index", "data must point"};
  coflow_gather_options options = make_options("echo", 2);
  options.shard_requests = requests;
  coflow_gather_result* result;
  EXPECT_OK(coflow_gather(lead, &options, &result));
  EXPECT(result->update.miss_reason == COFLOW_MISS_SHARD_FAILED);
  EXPECT(result->update.absent_shard_count == 2 && result->update.absent_shards[1] == 1);
  EXPECT(result->shard_result_count == 2);
  for (size_t index = 0; index < 2; ++index) {
    const coflow_shard_result* shard = &result->shard_results[index];
    EXPECT(shard->error == errors[shard->shard_index]);
    EXPECT(strstr(shard->error_message, messages[shard->shard_index]) != NULL);
  }
  coflow_free_gather_result(result);
}

static void run_nested_gather(void* client, coflow_request* request) {
  coflow_gather_options options = make_options("echo", 2);
  options.timeout_ns = 0;
  options.parent = request;
  expect_echoes(client, options);
  echo_request(NULL, request);
}

typedef struct {
  sem_t has_progress;
  coflow_request* request;
  int result_count;
  coflow_gather_update final_update;
} GatherRecord;

static void post_progress(void* context) { sem_post(&((GatherRecord*)context)->has_progress); }

static void keep_request(void* context, coflow_request* request) {
  ((GatherRecord*)context)->request = request;
  EXPECT_OK(coflow_add_cancel_callback(request, post_progress, context));
  post_progress(context);
}

static void count_result(void* context, const coflow_shard_result* result) {
  ((GatherRecord*)context)->result_count += result->error == COFLOW_OK;
  post_progress(context);
}

static void record_final_update(void* context, coflow_error error,
                                const coflow_gather_update* update) {
  EXPECT_OK(error);
  if (!update->is_final) return;
  ((GatherRecord*)context)->final_update = *update;
  post_progress(context);
}

static void test_cancel_reaches_the_handler(coflow_client** clients) {
  GatherRecord record = {.result_count = 0};
  sem_init(&record.has_progress, 0, 0);
  EXPECT_OK(coflow_serve(clients[1], "slow", keep_request, &record, NULL));
  EXPECT_OK(coflow_serve(clients[2], "slow", echo_request, NULL, NULL));
  coflow_gather_options options = make_options("slow", 2);
  options.coflow_id = 77;
  coflow_gather_handle* handle;
  EXPECT_OK(coflow_start_gather(clients[0], &options, count_result, record_final_update, &record,
                                &handle));
  for (int count = 0; count < 2; ++count) sem_wait(&record.has_progress);
  EXPECT(record.request->coflow_id == 77 && !coflow_is_request_cancelled(record.request));

  EXPECT_OK(coflow_cancel_gather(handle));
  for (int count = 0; count < 2; ++count) sem_wait(&record.has_progress);
  EXPECT(coflow_is_request_cancelled(record.request));
  EXPECT_OK(coflow_reply(record.request, "late", 4));
  EXPECT(record.final_update.miss_reason == COFLOW_MISS_CANCELLED);
  EXPECT(record.final_update.reply_count == 1 && record.result_count == 1);
  coflow_free_gather_handle(handle);
  EXPECT_OK(coflow_stop_serving(clients[1], "slow"));

  EXPECT_OK(coflow_run_at(clients[0], 0, post_progress, &record));
  sem_wait(&record.has_progress);
}

static void test_rejects_bad_arguments(coflow_client* client) {
  const coflow_error invalid = COFLOW_ERROR_INVALID_ARGUMENT;
  coflow_gather_result* result = NULL;
  coflow_gather_options options = make_options(NULL, 1);
  EXPECT_ERROR(coflow_gather(client, &options, &result), invalid, "service must not be NULL");
  options = make_options("echo", 1000000);
  EXPECT_ERROR(coflow_gather(client, &options, &result), invalid, "got 1000000");
  options = make_options("echo", 1);
  options.timeout_ns = -1;
  EXPECT_ERROR(coflow_gather(client, &options, &result), invalid, "timeout");
  EXPECT(result == NULL);
  EXPECT_ERROR(coflow_serve(client, "other", NULL, NULL, NULL), invalid, "handler");
  EXPECT_ERROR(coflow_serve_with_concurrency(client, "other", echo_request, NULL, NULL, 1000000),
               invalid, "concurrency");
  EXPECT_ERROR(coflow_stop_serving_with_timeout(client, "other", -1), invalid, "timeout_ns");
  const coflow_gather_extras extras = {.metadata_count = 1};
  options = make_options("echo", 1);
  EXPECT_ERROR(coflow_gather_with_extras(client, &options, &extras, &result), invalid, "metadata");
}

static void reply_with_metadata(void* context, coflow_request* request) {
  (void)context;
  uint64_t shard_id;
  const coflow_metadata_pair* pairs;
  size_t pair_count;
  EXPECT_OK(coflow_get_shard_id(request, &shard_id));
  EXPECT_OK(coflow_get_metadata(request, &pairs, &pair_count));
  EXPECT(shard_id == 4711 && pair_count == 1 && has_text(pairs[0].key, "traceparent"));
  EXPECT_OK(coflow_reply(request, pairs[0].value.data, pairs[0].value.size));
}

static void test_extras_reach_the_handler(coflow_client** clients) {
  EXPECT_OK(
      coflow_serve_with_concurrency(clients[1], "traced", reply_with_metadata, NULL, NULL, 4));
  const coflow_metadata_pair pair = {{"traceparent", 11}, {"00-ab", 5}};
  const uint64_t shard_id = 4711;
  const coflow_gather_extras extras = {.expected_handler_time_ns = 1000000,
                                       .metadata = &pair,
                                       .metadata_count = 1,
                                       .shard_ids = &shard_id,
                                       .required_reply_count = 1};
  const coflow_gather_options options = make_options("traced", 1);
  coflow_gather_result* result;
  EXPECT_OK(coflow_gather_with_extras(clients[0], &options, &extras, &result));
  EXPECT(result->shard_result_count == 1 && has_text(result->shard_results[0].payload, "00-ab"));
  coflow_free_gather_result(result);
}

static void* fail_on_another_thread(void* error_id) {
  EXPECT(coflow_stop_serving(NULL, "echo") == COFLOW_ERROR_INVALID_ARGUMENT);
  *(int*)error_id = errno;
  return NULL;
}

static void test_error_id_finds_the_message_on_any_thread(void) {
  int error_id = 0;
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, fail_on_another_thread, &error_id) == 0);
  EXPECT(pthread_join(thread, NULL) == 0);
  EXPECT(coflow_cancel_gather(NULL) == COFLOW_ERROR_INVALID_ARGUMENT);
  char message[100];
  EXPECT_OK(coflow_copy_error_message(error_id, message, sizeof(message)));
  EXPECT(strcmp(message, "client must not be NULL") == 0);
  EXPECT_OK(coflow_copy_error_message(error_id, message, 7));
  EXPECT(strcmp(message, "client") == 0);
  for (int count = 0; count < 16384; ++count) coflow_cancel_gather(NULL);
  EXPECT_ERROR(coflow_copy_error_message(error_id, message, sizeof(message)),
               COFLOW_ERROR_NOT_FOUND, "error_id");
}

static int find_free_port(void) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  const int udp_socket = socket(AF_INET, SOCK_DGRAM, 0);
  EXPECT(bind(udp_socket, (struct sockaddr*)&address, size) == 0);
  EXPECT(getsockname(udp_socket, (struct sockaddr*)&address, &size) == 0);
  close(udp_socket);
  return ntohs(address.sin_port);
}

static void test_embedded_node_of_a_one_host_cluster(void) {
  char key_path[] = "capi-key-XXXXXX";
  char cluster_path[] = "capi-cluster-XXXXXX";
  dprintf(mkstemp(key_path), "coflow-keys 1\n0 %064x active\n", 1);
  dprintf(mkstemp(cluster_path),
          "key_file = '%s'\n[[hosts]]\nid = 1\nname = 'only'\naddress = '127.0.0.1:%d'\n", key_path,
          find_free_port());
  coflow_client* client;
  EXPECT_OK(coflow_start_embedded(cluster_path, "only", NULL, NULL, &client));
  EXPECT_OK(coflow_serve(client, "echo", echo_request, NULL, NULL));
  expect_echoes(client, make_options("echo", 1));
  coflow_close_client(client);
  EXPECT(unlink(key_path) == 0 && unlink(cluster_path) == 0);
}

static void test_joiner_starts_a_cluster(void) {
  char key_path[] = "capi-key-XXXXXX";
  char seed[32];
  dprintf(mkstemp(key_path), "coflow-keys 1\n0 %064x active\n", 1);
  snprintf(seed, sizeof seed, "127.0.0.1:%d", find_free_port());
  const coflow_join_options options = {.seeds = seed, .key_file = key_path, .address = seed};
  coflow_client* client;
  uint16_t host_id;
  EXPECT_OK(coflow_join_cluster(&options, &client));
  EXPECT_OK(coflow_get_host_id(client, &host_id));
  EXPECT(host_id >= 32768);
  coflow_close_client(client);
  EXPECT(unlink(key_path) == 0);
}

static void reply_with_shard(void* context, coflow_request* request) {
  (void)context;
  uint64_t shard_id;
  const char* version;
  EXPECT_OK(coflow_get_shard_id(request, &shard_id));
  EXPECT_OK(coflow_get_request_version(request, &version));
  char text[100];
  const int size = snprintf(text, sizeof text, "%d %s %.*s", (int)shard_id, version,
                            (int)request->payload.size, (const char*)request->payload.data);
  EXPECT_OK(coflow_reply(request, text, (size_t)size));
}

static void expect_second_version(void* context, const coflow_shard_result* result) {
  coflow_reply_timing timing;
  EXPECT_OK(coflow_get_reply_timing(result, &timing));
  EXPECT(timing.attempt_count == 1 && timing.queue_ns >= 0 && timing.network_ns >= 0);
  (void)context;
  EXPECT(has_text(result->payload, "42 v2 first"));
}

static void post_at_second_version(void* context, coflow_error error,
                                   const coflow_gather_update* update, const char* version) {
  EXPECT_OK(error);
  if (!update->is_final) return;
  EXPECT(update->status == COFLOW_STATUS_COMPLETE && strcmp(version, "v2") == 0);
  sem_post(context);
}

static void test_gather_by_shard_id(coflow_client* client) {
  const uint64_t ids[] = {40, 41, 42};
  const coflow_served_shards served = {.shard_ids = ids, .shard_id_count = 2, .version = "v1"};
  EXPECT_OK(coflow_serve_shards(client, "index", reply_with_shard, NULL, NULL, 0, &served));
  const coflow_bytes requests[] = {{"first", 5}, {"second", 6}};
  const coflow_gather_options options = {
      .service = "index", .timeout_ns = kTimeoutNs, .shard_requests = requests};
  coflow_shard_selection selection = {.shard_ids = &ids[1],
                                      .shard_id_count = 2,
                                      .preferred_hosts = kHosts,
                                      .preferred_host_count = 3};
  coflow_gather_result* result;
  const char* version;
  EXPECT_OK(coflow_gather_shards(client, &options, NULL, &selection, &result));
  EXPECT_OK(coflow_get_result_version(result, &version));
  EXPECT(strcmp(version, "v1") == 0 && result->shard_result_count == 2);
  const coflow_reply_timing* timings;
  EXPECT_OK(coflow_get_reply_timings(result, &timings));
  for (size_t index = 0; index < 2; ++index) {
    const coflow_shard_result* shard = &result->shard_results[index];
    EXPECT(timings[index].attempt_count >= 1 && timings[index].request_delay_ns >= 0);
    EXPECT(shard->shard_index == 0 ? timings[index].handler_ns >= 0
                                   : timings[index].handler_ns == -1);
    EXPECT(shard->shard_index == 0 ? has_text(shard->payload, "41 v1 first")
                                   : strstr(shard->error_message, "shard 42") != NULL);
  }
  coflow_free_gather_result(result);

  const coflow_served_shards update = {.shard_ids = &ids[2], .shard_id_count = 1, .version = "v2"};
  EXPECT_OK(coflow_update_service(client, "index", "v1", &update));
  selection = (coflow_shard_selection){.shard_ids = &ids[2], .shard_id_count = 1, .version = "v2"};
  sem_t ended;
  sem_init(&ended, 0, 0);
  EXPECT_OK(coflow_start_gather_shards(client, &options, NULL, &selection, expect_second_version,
                                       post_at_second_version, &ended, NULL));
  sem_wait(&ended);
  sem_destroy(&ended);
  EXPECT_OK(coflow_stop_serving_version(client, "index", "v2", kTimeoutNs));
  // A directory that may have missed a change, as in a new cluster, is unavailable for 5 s.
  coflow_error error = COFLOW_ERROR_UNAVAILABLE;
  while (error == COFLOW_ERROR_UNAVAILABLE)
    error = coflow_gather_shards(client, &options, NULL, &selection, &result);
  EXPECT_ERROR(error, COFLOW_ERROR_NOT_FOUND, "version \"v2\"");
}

int main(int argc, char** argv) {
  EXPECT(argc == 4);
  coflow_client* clients[3];
  const coflow_serve_options options = {.thread_count = 2, .allow_all_users = 1};
  for (int host = 0; host < 3; ++host) {
    EXPECT_OK(coflow_connect(argv[host + 1], &clients[host]));
    EXPECT_OK(coflow_serve(clients[host], "echo", echo_request, NULL, &options));
  }
  EXPECT_OK(coflow_serve(clients[1], "nested", run_nested_gather, clients[1], NULL));

  expect_echoes(clients[0], make_options("echo", 2));
  expect_echoes(clients[0], make_options("nested", 1));
  test_error_is_the_result_of_its_shard(clients[0]);
  test_cancel_reaches_the_handler(clients);
  test_rejects_bad_arguments(clients[0]);
  test_extras_reach_the_handler(clients);
  test_gather_by_shard_id(clients[0]);
  test_error_id_finds_the_message_on_any_thread();
  test_embedded_node_of_a_one_host_cluster();
  test_joiner_starts_a_cluster();

  for (int host = 0; host < 3; ++host) coflow_close_client(clients[host]);
  return 0;
}
