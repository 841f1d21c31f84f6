/* The C caller and the C shard of gathers.py.
 *
 *   c_gather_bench REPLY_FILE
 *   c_gather_bench REPLY_FILE TIMEOUT_MS COUNT HOST...
 *
 * The first serves REPLY_FILE as the service "bench". The second runs COUNT gathers in sequence,
 * compares every reply with that file, and prints each duration in seconds. Both connect to
 * $COFLOW_SOCKET. */
#include <coflow/coflow.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kMaxShardCount = 1024, kRequestBytes = 200 };

static void Require(int is_ok, const char* message) {
  if (is_ok) return;
  fprintf(stderr, "error: %s\n", message);
  exit(1);
}

static void RequireSuccess(coflow_error error) {
  Require(error == COFLOW_OK, coflow_get_error_message());
}

static double GetSeconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static void HandleRequest(void* context, coflow_request* request) {
  const coflow_bytes* reply = context;
  coflow_reply(request, reply->data, reply->size);
}

static double TimeGather(coflow_client* client, const coflow_gather_options* options,
                         coflow_bytes expected) {
  coflow_gather_result* result = NULL;
  const double start_s = GetSeconds();
  RequireSuccess(coflow_gather(client, options, &result));
  const double duration_s = GetSeconds() - start_s;
  Require(result->update.status == COFLOW_STATUS_COMPLETE, "a gather missed");
  for (size_t index = 0; index < result->shard_result_count; ++index) {
    const coflow_bytes reply = result->shard_results[index].payload;
    Require(reply.size == expected.size && memcmp(reply.data, expected.data, reply.size) == 0,
            "a reply differs from REPLY_FILE");
  }
  coflow_free_gather_result(result);
  return duration_s;
}

int main(int argc, char** argv) {
  Require(argc == 2 || (argc > 4 && argc - 4 <= kMaxShardCount),
          "usage: c_gather_bench REPLY_FILE [TIMEOUT_MS COUNT HOST...]");
  const int file = open(argv[1], O_RDONLY | O_CLOEXEC);
  coflow_bytes reply = {.size = (size_t)lseek(file, 0, SEEK_END)};
  reply.data = mmap(NULL, reply.size, PROT_READ, MAP_PRIVATE, file, 0);
  Require(reply.data != MAP_FAILED, "cannot map REPLY_FILE");
  coflow_client* client = NULL;
  RequireSuccess(coflow_connect(NULL, &client));
  if (argc == 2) {
    RequireSuccess(coflow_serve(client, "bench", HandleRequest, &reply, NULL));
    puts("serving");
    fflush(stdout);
    for (;;) pause();
  }

  static const char request[kRequestBytes];
  static uint16_t hosts[kMaxShardCount];
  static coflow_shard shards[kMaxShardCount];
  const coflow_gather_options options = {.service = "bench",
                                         .request = {request, sizeof request},
                                         .timeout_ns = strtol(argv[2], NULL, 10) * 1000000,
                                         .shards = shards,
                                         .shard_count = (size_t)argc - 4};
  for (size_t index = 0; index < options.shard_count; ++index) {
    hosts[index] = (uint16_t)strtol(argv[4 + index], NULL, 10);
    shards[index] = (coflow_shard){&hosts[index], 1};
  }
  for (long count = strtol(argv[3], NULL, 10); count > 0; --count)
    printf("%g\n", TimeGather(client, &options, reply));
  coflow_close_client(client);
  return 0;
}
