/* The functions that let a binding share clients, requests and buffers with the library. */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */

#include <pthread.h>
#include <sched.h>
#include <semaphore.h>

#include "expect.h"

static const uint16_t server_host = 1;
static const coflow_shard shard = {&server_host, 1};
static const coflow_served_shards no_shards = {NULL, 0, NULL, NULL};
static const coflow_gather_options options = {.service = "test",
                                              .request = {"query", 5},
                                              .timeout_ns = 50000000000,
                                              .shards = &shard,
                                              .shard_count = 1};
static sem_t request_received, context_released;
static coflow_request* last_request;

static void keep_request(void* context, coflow_request* request) {
  EXPECT(context == &context_released);
  last_request = request;
  sem_post(&request_received);
}

static void post_semaphore(void* semaphore) { sem_post(semaphore); }

static void expect_one_release(void) {
  sem_wait(&context_released);
  EXPECT(sem_trywait(&context_released) != 0);
}

static coflow_error serve(coflow_client* client, const char* service) {
  return coflow_serve_with_release(client, service, keep_request, &context_released, post_semaphore,
                                   NULL, 0, &no_shards);
}

/* Returns the result, or NULL if the client was shut down. */
static void* run_gather(void* client) {
  coflow_gather_result* result = NULL;
  const coflow_error error = coflow_gather(client, &options, &result);
  EXPECT(error == COFLOW_OK || error == COFLOW_ERROR_UNAVAILABLE);
  return result;
}

static pthread_t start_gather(coflow_client* client) {
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, run_gather, client) == 0);
  sem_wait(&request_received);
  return thread;
}

static coflow_gather_result* join_gather(pthread_t thread) {
  void* result = NULL;
  EXPECT(pthread_join(thread, &result) == 0);
  return result;
}

static void test_failed_calls_release_contexts(coflow_client* server) {
  EXPECT_ERROR(serve(server, NULL), COFLOW_ERROR_INVALID_ARGUMENT, "service");
  expect_one_release();
  EXPECT_ERROR(serve(server, ""), COFLOW_ERROR_INVALID_ARGUMENT, "service");
  expect_one_release();
  coflow_buffer* buffer = NULL;
  EXPECT_ERROR(coflow_create_buffer(NULL, 1, post_semaphore, &context_released, &buffer),
               COFLOW_ERROR_INVALID_ARGUMENT, "data");
  expect_one_release();
}

static void test_retained_request_outlives_borrowed_reply(coflow_client* caller) {
  static const char reply[100000] = "reply";
  const pthread_t thread = start_gather(caller);
  coflow_retain_request(last_request);
  coflow_buffer* buffer = NULL;
  EXPECT_OK(coflow_create_buffer(reply, sizeof(reply), post_semaphore, &context_released, &buffer));
  EXPECT_OK(coflow_reply_with_buffer(last_request, buffer));
  coflow_free_buffer(buffer);
  coflow_gather_result* result = join_gather(thread);
  EXPECT(result->shard_results[0].payload.size == sizeof(reply));
  EXPECT(memcmp(result->shard_results[0].payload.data, reply, sizeof(reply)) == 0);
  coflow_free_gather_result(result);
  expect_one_release();
  EXPECT(memcmp(last_request->payload.data, "query", 5) == 0);
  coflow_release_request(last_request);
}

static coflow_buffer* retained_buffer;

static void retain_payload(void* payload, const coflow_shard_result* result) {
  *(coflow_bytes*)payload = result->payload;
  EXPECT_OK(coflow_retain_payload(result, &retained_buffer));
}

static void post_final_update(void* context, coflow_error error,
                              const coflow_gather_update* update) {
  (void)context;
  EXPECT_OK(error);
  if (update->is_final) sem_post(&context_released);
}

static void test_retained_payload_outlives_client(const char* socket_path) {
  coflow_client* caller = NULL;
  coflow_bytes payload = {NULL, 0};
  EXPECT_OK(coflow_connect(socket_path, &caller));
  EXPECT_OK(
      coflow_start_gather(caller, &options, retain_payload, post_final_update, &payload, NULL));
  sem_wait(&request_received);
  EXPECT_OK(coflow_reply(last_request, "reply", 5));
  expect_one_release();
  coflow_close_client(caller);
  EXPECT(payload.size == 5 && memcmp(payload.data, "reply", 5) == 0);
  coflow_free_buffer(retained_buffer);
}

/* The only worker gets each further request only because taking one frees it. */
static void answer_three_requests(void* context, coflow_request* request) {
  coflow_request* requests[3] = {request};
  for (size_t index = 1; index < 3; ++index) {
    while ((requests[index] = coflow_take_next_request()) == NULL) sched_yield();
  }
  EXPECT(coflow_take_next_request() == NULL);
  for (size_t index = 0; index < 3; ++index) EXPECT_OK(coflow_reply(requests[index], context, 1));
}

static void test_handler_takes_next_requests(coflow_client* caller, coflow_client* server) {
  const coflow_shard shards[] = {shard, shard, shard};
  coflow_gather_options three_shards = options;
  three_shards.service = "three";
  three_shards.shards = shards;
  three_shards.shard_count = 3;
  coflow_gather_result* result = NULL;
  EXPECT_OK(coflow_serve(server, "three", answer_three_requests, "x", NULL));
  EXPECT_OK(coflow_gather(caller, &three_shards, &result));
  EXPECT(result->update.status == COFLOW_STATUS_COMPLETE);
  coflow_free_gather_result(result);
  EXPECT(coflow_take_next_request() == NULL);
}

static void test_shutdown_ends_running_and_later_calls(coflow_client* caller) {
  const pthread_t thread = start_gather(caller);
  coflow_shut_down_client(caller);
  EXPECT(join_gather(thread) == NULL);
  EXPECT(run_gather(caller) == NULL);
  const coflow_served_shards no_change = {0};
  EXPECT(coflow_update_service(caller, "test", NULL, &no_change) == COFLOW_ERROR_UNAVAILABLE);
  EXPECT_OK(coflow_reply(last_request, "", 0));
}

int main(int argc, char** argv) {
  coflow_client *caller = NULL, *server = NULL;
  EXPECT(argc > 2 && sem_init(&request_received, 0, 0) == 0 &&
         sem_init(&context_released, 0, 0) == 0);
  EXPECT_OK(coflow_connect(argv[1], &caller));
  EXPECT_OK(coflow_connect(argv[2], &server));
  test_failed_calls_release_contexts(server);
  EXPECT_OK(serve(server, "test"));
  test_retained_request_outlives_borrowed_reply(caller);
  test_retained_payload_outlives_client(argv[1]);
  test_handler_takes_next_requests(caller, server);
  test_shutdown_ends_running_and_later_calls(caller);
  coflow_shut_down_client(server);
  expect_one_release();
  coflow_close_client(server);
  coflow_close_client(caller);
  return 0;
}
