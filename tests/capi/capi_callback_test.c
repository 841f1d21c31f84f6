/* A callback can run before the function that started it returns. In a forked child it always does,
 * which makes that order repeatable. */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */

#include <semaphore.h>
#include <sys/wait.h>
#include <unistd.h>

#include "expect.h"

static const int64_t timeout_ns = 50000000000;
static sem_t callback_done;
static coflow_request* parent_request;
static coflow_gather_handle* nested_handle;

static void keep_request(void* context, coflow_request* request) {
  (void)context;
  parent_request = request;
  sem_post(&callback_done);
}

static void ignore_result(void* context, const coflow_shard_result* result) {
  (void)context;
  (void)result;
}

/* `context` is the parent of a nested gather, or NULL. */
static void answer_parent(void* context, coflow_error error, const coflow_gather_update* update) {
  (void)error;
  (void)update;
  if (context == NULL) return;
  EXPECT_OK(coflow_cancel_gather(nested_handle));
  coflow_free_gather_handle(nested_handle);
  nested_handle = NULL;
  EXPECT_OK(coflow_reply(context, "", 0));
}

static void test_last_update_frees_parent_and_handle(coflow_client* client,
                                                     const char* socket_path) {
  coflow_client* server = NULL;
  EXPECT_OK(coflow_connect(socket_path, &server));
  const uint16_t host = 0;
  const coflow_shard shard = {&host, 1};
  coflow_gather_options options = {
      .service = "test", .shards = &shard, .shard_count = 1, .timeout_ns = timeout_ns};
  EXPECT_OK(coflow_serve(server, "test", keep_request, NULL, NULL));
  EXPECT_OK(coflow_start_gather(client, &options, ignore_result, answer_parent, NULL, NULL));
  sem_wait(&callback_done);
  /* No thread may hold the service's lock at the fork. */
  EXPECT_OK(coflow_stop_serving_with_timeout(server, "test", 0));
  coflow_close_client(server);
  const pid_t child_id = fork();
  if (child_id == 0) {
    options.parent = parent_request;
    EXPECT_OK(coflow_start_gather(client, &options, ignore_result, answer_parent, parent_request,
                                  &nested_handle));
    _exit(nested_handle != NULL);
  }
  int status = -1;
  EXPECT(waitpid(child_id, &status, 0) == child_id && status == 0);
  EXPECT_OK(coflow_reply(parent_request, "", 0));
}

static void finish_send(void* send) {
  EXPECT_ERROR(coflow_finish_send(send), COFLOW_ERROR_INVALID_ARGUMENT, "callback");
  sem_post(&callback_done);
}

static void test_callback_cannot_wait_for_send(coflow_client* client) {
  const coflow_expected_flow flow = {0, 0, 0};
  coflow_spec spec;
  coflow_send* send = NULL;
  EXPECT_OK(coflow_create_spec(client, 1, timeout_ns, 1, 0, &flow, 1, &spec));
  EXPECT_OK(coflow_send_bytes(client, spec.text, 0, 0, "flow", 4, &send));
  EXPECT_OK(coflow_run_at(client, 0, finish_send, send));
  sem_wait(&callback_done);
}

int main(int argc, char** argv) {
  coflow_client* client = NULL;
  EXPECT(argc > 1 && sem_init(&callback_done, 0, 0) == 0);
  EXPECT_OK(coflow_connect(argv[1], &client));
  test_last_update_frees_parent_and_handle(client, argv[1]);
  test_callback_cannot_wait_for_send(client);
  coflow_close_client(client);
  return 0;
}
