/* The library does not abort a job whose own allocations have reached its RLIMIT_DATA. */
#define _DEFAULT_SOURCE /* NOLINT(bugprone-reserved-identifier) */

#include <malloc.h>
#include <semaphore.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "expect.h"

static sem_t gather_ended;

/* Replies once the caller has written a byte to the pipe. */
static void reply_after_byte(void* pipe_end, coflow_request* request) {
  static const char reply[4000];
  char byte = 0;
  EXPECT(read(*(int*)pipe_end, &byte, 1) == 1);
  EXPECT_OK(coflow_reply(request, reply, sizeof reply));
}

static void ignore_result(void* context, const coflow_shard_result* result) {
  (void)context;
  (void)result;
}

static void record_end(void* is_complete, coflow_error error, const coflow_gather_update* update) {
  if (error == COFLOW_OK && !update->is_final) return;
  *(int*)is_complete = error == COFLOW_OK && update->status == COFLOW_STATUS_COMPLETE;
  sem_post(&gather_ended);
}

/* Returns a list of blocks, each of which starts with the address of the next. */
static void* exhaust_heap(void) {
  void* first_block = NULL;
  for (size_t size = 1 << 16; size >= sizeof(void*); size -= size > 2048 ? size / 2 : 8) {
    for (void** block = NULL; (block = malloc(size)) != NULL; first_block = block)
      *block = first_block;
  }
  return first_block;
}

static void free_blocks(void* block) {
  while (block != NULL) {
    void* next_block = *(void**)block;
    free(block);
    block = next_block;
  }
  malloc_trim(0);
}

/* Returns the pipe of reply_after_byte. */
static int start_server(const char* socket_path) {
  int reply_pipe[2], ready_pipe[2];
  char byte = 0;
  EXPECT(pipe(reply_pipe) == 0 && pipe(ready_pipe) == 0);
  if (fork() == 0) {
    coflow_client* server = NULL;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    EXPECT_OK(coflow_connect(socket_path, &server));
    EXPECT_OK(coflow_serve(server, "test", reply_after_byte, &reply_pipe[0], NULL));
    EXPECT(write(ready_pipe[1], &byte, 1) == 1);
    for (;;) pause();
  }
  close(ready_pipe[1]);
  EXPECT(read(ready_pipe[0], &byte, 1) == 1);
  return reply_pipe[1];
}

int main(int argc, char** argv) {
  const uint16_t server_host = 1;
  const coflow_shard shard = {&server_host, 1};
  const coflow_gather_options options = {
      .service = "test", .timeout_ns = 50000000000, .shards = &shard, .shard_count = 1};
  const struct rlimit limit = {256 << 20, 256 << 20};
  coflow_client* caller = NULL;
  EXPECT(argc > 2 && sem_init(&gather_ended, 0, 0) == 0);
  const int reply_pipe = start_server(argv[2]);
  mallopt(M_ARENA_MAX, 1); /* Otherwise the client's thread has free blocks of its own. */
  EXPECT_OK(coflow_connect(argv[1], &caller));
  EXPECT(setrlimit(RLIMIT_DATA, &limit) == 0);
  for (int round = 0; round < 3; ++round) {
    int is_complete = 0;
    EXPECT_OK(coflow_start_gather(caller, &options, ignore_result, record_end, &is_complete, NULL));
    usleep(200000); /* This thread would take a reserve that the client frees meanwhile. */
    void* blocks = exhaust_heap();
    EXPECT(write(reply_pipe, "", 1) == 1);
    sem_wait(&gather_ended);
    free_blocks(blocks);
    EXPECT(is_complete);
  }
  coflow_close_client(caller);
  return 0;
}
