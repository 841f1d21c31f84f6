/* Tests the C API, from C, on a running cluster. Usage: capi_test HOST0_SOCKET HOST1_SOCKET */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */

#include <coflow/coflow.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include "expect.h"

static const int64_t kTimeoutNs = 120000000000;
static const coflow_expected_flow kFlows[] = {{7, COFLOW_UNKNOWN_HOST, COFLOW_UNKNOWN_HOST},
                                              {8, COFLOW_UNKNOWN_HOST, COFLOW_UNKNOWN_HOST},
                                              {9, COFLOW_UNKNOWN_HOST, COFLOW_UNKNOWN_HOST}};

typedef struct {
  sem_t finished;
  coflow_error error;
  coflow_status status;
} WatchRecord;

static void record_update(void* context, coflow_error error, const coflow_update* update) {
  WatchRecord* record = context;
  record->error = error;
  if (update != NULL) record->status = update->status;
  if (update == NULL || update->is_final) sem_post(&record->finished);
}

static coflow_spec open_coflow(coflow_client* lead, uint64_t coflow_id) {
  coflow_spec spec;
  EXPECT_OK(coflow_create_spec(lead, coflow_id, kTimeoutNs, 1, 0, kFlows, 3, &spec));
  EXPECT_OK(coflow_open(lead, spec.text, kFlows, 3));
  return spec;
}

static void test_delivers_bytes_file_and_empty_flow(coflow_client* lead, coflow_client* sender) {
  char path[] = "capi-test-XXXXXX";
  const int file = mkstemp(path);
  EXPECT(file >= 0 && write(file, "from a file", 11) == 11 && close(file) == 0);

  const coflow_spec spec = open_coflow(lead, 1);
  WatchRecord record = {.error = COFLOW_ERROR_INTERNAL};
  EXPECT(sem_init(&record.finished, 0, 0) == 0);
  EXPECT_OK(coflow_watch(sender, spec.text, record_update, &record));
  coflow_update update;
  EXPECT_OK(coflow_get_status(lead, spec.text, &update));
  EXPECT(update.status < COFLOW_STATUS_COMPLETE && !update.is_final);

  coflow_send* sends[3];
  EXPECT_OK(coflow_send_bytes(sender, spec.text, 7, COFLOW_UNKNOWN_HOST, "a\0b", 3, &sends[0]));
  EXPECT_OK(coflow_send_file(sender, spec.text, 8, COFLOW_UNKNOWN_HOST, path, &sends[1]));
  EXPECT_OK(coflow_send_bytes(sender, spec.text, 9, COFLOW_UNKNOWN_HOST, NULL, 0, &sends[2]));
  coflow_free_send(sends[2]);
  EXPECT_OK(coflow_finish_send(sends[0]));
  EXPECT_OK(coflow_finish_send(sends[1]));

  EXPECT_OK(coflow_wait(lead, spec.text, &update));
  EXPECT(update.status == COFLOW_STATUS_COMPLETE && update.is_final && update.deadline_ns > 0);
  EXPECT(sem_wait(&record.finished) == 0);
  EXPECT(record.error == COFLOW_OK && record.status == COFLOW_STATUS_COMPLETE);

  coflow_read_result* result;
  char word[4];
  EXPECT_OK(coflow_read_with_flags(lead, spec.text, NULL, 0, COFLOW_USE_READERS, &result));
  EXPECT(result->flow_count == 3 && result->flows[1].size == 11 && result->flows[1].data == NULL);
  EXPECT_OK(coflow_read_flow_bytes(result, 1, 7, word, 4));
  EXPECT(memcmp(word, "file", 4) == 0);
  EXPECT(coflow_read_flow_bytes(result, 1, 8, word, 4) == COFLOW_ERROR_INVALID_ARGUMENT);
  EXPECT(coflow_read_flow_bytes(result, 3, 0, word, 0) == COFLOW_ERROR_INVALID_ARGUMENT);
  coflow_free_read_result(result);

  EXPECT_OK(coflow_read(lead, spec.text, NULL, 0, &result));
  EXPECT_OK(coflow_release(lead, spec.text, NULL, 0));
  EXPECT(result->status == COFLOW_STATUS_COMPLETE);
  EXPECT(result->flow_count == 3 && result->missing_flow_count == 0);
  const coflow_flow* flows = result->flows;
  EXPECT(flows[0].id == 7 && flows[0].size == 3 && memcmp(flows[0].data, "a\0b", 3) == 0);
  EXPECT(flows[1].id == 8 && flows[1].size == 11 && memcmp(flows[1].data, "from a file", 11) == 0);
  EXPECT(flows[2].id == 9 && flows[2].size == 0);
  coflow_free_read_result(result);
  EXPECT(unlink(path) == 0);
}

static void test_sends_a_byte_range(coflow_client* lead, coflow_client* sender) {
  coflow_spec spec;
  EXPECT_OK(coflow_create_spec(lead, 6, kTimeoutNs, 1, 0, kFlows, 1, &spec));
  EXPECT_OK(coflow_open(lead, spec.text, kFlows, 1));
  coflow_send* send;
  EXPECT_OK(coflow_send_file_range(sender, spec.text, 7, COFLOW_UNKNOWN_HOST, "/proc/self/exe", 1,
                                   3, &send));
  EXPECT_OK(coflow_finish_send(send));
  coflow_read_result* result;
  EXPECT_OK(coflow_read(lead, spec.text, NULL, 0, &result));
  EXPECT(result->flows[0].size == 3 && memcmp(result->flows[0].data, "ELF", 3) == 0);
  coflow_free_read_result(result);
}

static void test_moves_finds_and_releases_a_coflow(coflow_client* lead, coflow_client* other) {
  const uint64_t coflow_id = 70;
  coflow_spec spec;
  EXPECT_ERROR(coflow_create_spec_with_retention(lead, 1, kTimeoutNs, 1, 0, -1, kFlows, 1, &spec),
               COFLOW_ERROR_INVALID_ARGUMENT, "retention");
  EXPECT_OK(
      coflow_create_spec_with_retention(lead, coflow_id, kTimeoutNs, 1, 0, 600, kFlows, 1, &spec));
  EXPECT_OK(coflow_open(lead, spec.text, kFlows, 1));
  EXPECT_OK(coflow_move_receiver(lead, spec.text, 0, 1));
  coflow_send* send;
  EXPECT_OK(coflow_send_bytes(lead, spec.text, 7, 1, "moved", 5, &send));
  EXPECT_OK(coflow_finish_send(send));
  coflow_read_result* result;
  EXPECT_OK(
      coflow_read_with_flags(other, spec.text, NULL, 0, COFLOW_ALLOW_UNKNOWN_STATUS, &result));
  EXPECT(result->status == COFLOW_STATUS_COMPLETE && result->flow_count == 1);
  coflow_free_read_result(result);

  const coflow_filter filter = {.coflow_id = &coflow_id};
  coflow_report_list* list;
  EXPECT_OK(coflow_find_coflows(other, &filter, &list));
  EXPECT(list->report_count == 1 && strcmp(list->reports[0].spec.text, spec.text) == 0);
  EXPECT(list->reports[0].received_bytes == 5 && list->reports[0].age_ns >= 0);
  coflow_free_report_list(list);
  EXPECT_OK(coflow_release_coflows(other, &filter, &list));
  coflow_free_report_list(list);
  EXPECT(coflow_read(other, spec.text, NULL, 0, &result) == COFLOW_ERROR_NOT_FOUND);
}

static void test_cancel_fails_sends(coflow_client* lead, coflow_client* sender) {
  const coflow_spec spec = open_coflow(lead, 2);
  coflow_update update;
  EXPECT_OK(coflow_cancel(sender, spec.text, &update));
  EXPECT(update.status == COFLOW_STATUS_MISSED && update.miss_reason == COFLOW_MISS_CANCELLED);

  coflow_send* send;
  EXPECT_OK(coflow_send_bytes(sender, spec.text, 7, COFLOW_UNKNOWN_HOST, "x", 1, &send));
  EXPECT(coflow_finish_send(send) == COFLOW_ERROR_MISSED);

  coflow_read_result* result;
  const uint64_t flow_id = 8;
  EXPECT_OK(coflow_read(lead, spec.text, &flow_id, 1, &result));
  EXPECT(result->status == COFLOW_STATUS_MISSED && result->flow_count == 0);
  EXPECT(result->missing_flow_count == 1 && result->missing_flow_ids[0] == 8);
  coflow_free_read_result(result);
}

static void test_flag_of_earlier_releases_is_ignored(coflow_client* lead, coflow_client* sender) {
  const uint32_t flags = 2 | COFLOW_FINISH_LATE;
  coflow_spec spec;
  const coflow_expected_flow flow = {7, COFLOW_UNKNOWN_HOST, 1};
  EXPECT_OK(coflow_create_spec(lead, 5, kTimeoutNs, 1, flags, &flow, 1, &spec));
  EXPECT_OK(coflow_open(lead, spec.text, &flow, 1));
  coflow_send* send;
  EXPECT_OK(coflow_send_bytes(sender, spec.text, 7, COFLOW_UNKNOWN_HOST, "x", 1, &send));
  EXPECT_OK(coflow_finish_send(send));
}

static void test_finds_hosts(coflow_client* host1) {
  uint16_t own_id = 0;
  uint16_t found_id = 0;
  EXPECT_OK(coflow_get_host_id(host1, &own_id));
  EXPECT_OK(coflow_allow_concurrent_notices(host1));
  EXPECT_OK(coflow_find_host(host1, "host1", &found_id));
  EXPECT(own_id == 1 && found_id == 1);
  EXPECT_ERROR(coflow_find_host(host1, "absent", &found_id), COFLOW_ERROR_NOT_FOUND, "absent");
}

static void test_rejects_bad_arguments(coflow_client* client) {
  const coflow_error invalid = COFLOW_ERROR_INVALID_ARGUMENT;
  coflow_spec spec;
  coflow_update update;
  coflow_send* send = NULL;
  EXPECT_ERROR(coflow_create_spec(client, 3, 0, 1, 0, kFlows, 3, &spec), invalid, "timeout");
  EXPECT_ERROR(coflow_create_spec(client, 3, INT64_MAX, 1, 0, kFlows, 3, &spec), invalid, "24 h");
  EXPECT_ERROR(coflow_create_spec(client, 3, 1, 1, 8, kFlows, 3, &spec), invalid, "flags");
  EXPECT_ERROR(coflow_create_spec(client, 3, 1, 1, 0, NULL, 3, &spec), invalid, "flows");
  EXPECT_ERROR(coflow_create_spec(client, 3, 1, 1, 0, kFlows, SIZE_MAX, &spec), invalid, "count");
  EXPECT_ERROR(coflow_wait(NULL, "", &update), invalid, "client");
  EXPECT_ERROR(coflow_wait(client, NULL, &update), invalid, "spec");
  EXPECT_ERROR(coflow_wait(client, "cf1.typo", &update), invalid, "cf1.typo");
  EXPECT_OK(coflow_create_spec(client, 3, kTimeoutNs, 1, 0, kFlows, 3, &spec));
  EXPECT_ERROR(coflow_send_file(client, spec.text, 7, 0, "absent.bin", &send),
               COFLOW_ERROR_NOT_FOUND, "absent.bin");
  EXPECT(send == NULL);

  coflow_client* unconnected = NULL;
  EXPECT_ERROR(coflow_connect("absent.sock", &unconnected), COFLOW_ERROR_UNAVAILABLE, "absent");
  EXPECT(unconnected == NULL);
}

static void test_close_fails_unfinished_send(coflow_client* lead, const char* sender_socket) {
  coflow_client* sender;
  EXPECT_OK(coflow_connect(sender_socket, &sender));
  const coflow_spec spec = open_coflow(lead, 4);
  coflow_send* send;
  EXPECT_OK(coflow_send_bytes(sender, spec.text, 7, COFLOW_UNKNOWN_HOST, "x", 1, &send));
  coflow_close_client(sender);
  EXPECT(coflow_finish_send(send) == COFLOW_ERROR_UNAVAILABLE);
}

static void test_forked_child_gets_errors_and_leaves_parent_connected(coflow_client* lead,
                                                                      coflow_client* sender) {
  coflow_spec spec = open_coflow(lead, 40);
  coflow_send* sends[3];
  const pid_t child = fork();
  if (child == 0) {
    EXPECT_ERROR(coflow_open(lead, spec.text, kFlows, 3), COFLOW_ERROR_UNAVAILABLE, "fork");
    EXPECT_OK(coflow_send_bytes(sender, spec.text, 7, COFLOW_UNKNOWN_HOST, "child", 5, &sends[0]));
    EXPECT_ERROR(coflow_finish_send(sends[0]), COFLOW_ERROR_UNAVAILABLE, "fork");
    EXPECT_ERROR(coflow_create_spec(lead, 41, kTimeoutNs, 1, 0, kFlows, 3, &spec),
                 COFLOW_ERROR_UNAVAILABLE, "fork");
    coflow_close_client(sender);
    coflow_close_client(lead);
    _exit(0);
  }
  int status = -1;
  EXPECT(waitpid(child, &status, 0) == child && status == 0);
  for (int index = 0; index < 3; ++index) {
    EXPECT_OK(coflow_send_bytes(sender, spec.text, kFlows[index].id, COFLOW_UNKNOWN_HOST, "x", 1,
                                &sends[index]));
  }
  for (int index = 0; index < 3; ++index) EXPECT_OK(coflow_finish_send(sends[index]));
}

int main(int argc, char** argv) {
  EXPECT(argc == 3);
  coflow_client* lead;
  coflow_client* sender;
  EXPECT_OK(coflow_connect(argv[1], &lead));
  EXPECT_OK(coflow_connect(argv[2], &sender));

  test_delivers_bytes_file_and_empty_flow(lead, sender);
  test_sends_a_byte_range(lead, sender);
  test_moves_finds_and_releases_a_coflow(lead, sender);
  test_cancel_fails_sends(lead, sender);
  test_flag_of_earlier_releases_is_ignored(lead, sender);
  test_finds_hosts(sender);
  test_forked_child_gets_errors_and_leaves_parent_connected(lead, sender);
  test_rejects_bad_arguments(lead);
  test_close_fails_unfinished_send(lead, argv[2]);

  coflow_close_client(sender);
  coflow_close_client(lead);
  printf("libcoflow %s passed the C API test\n", coflow_get_version());
  return 0;
}
