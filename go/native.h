/* The callbacks that the Go package passes to libcoflow.
 *
 * A thread that enters Go can wait for the garbage collector or for a free processor, and the
 * client's I/O thread must not wait. So the callbacks of gathers and cancellations stay in C: they
 * store their arguments and write a token to a pipe, which a goroutine reads (see notifier.go).
 * Handlers enter Go directly, because libcoflow lets them block.
 */
#ifndef COFLOW_GO_NATIVE_H_
#define COFLOW_GO_NATIVE_H_

#include <coflow/coflow.h>
#include <stdbool.h>
#include <stdlib.h>

/* NOLINTBEGIN(readability-identifier-naming): C naming. */

enum {
  COFLOW_GO_MAX_MESSAGE_BYTES = 1024,
  COFLOW_GO_MAX_VERSION_BYTES = 64,
  /* The status changes at most twice before the final update, and at_risk is set once. */
  COFLOW_GO_MAX_UPDATE_COUNT = 4
};

/* A shard's result, which stays valid until the next call of coflow_go_take_events. */
typedef struct coflow_go_result {
  coflow_shard_result result;
  coflow_buffer* buffer; /* Owns `result.payload`. */
  coflow_reply_timing timing;
  int64_t store_time_ns; /* Set only if the gather streams its results. */
} coflow_go_result;

/* What has happened to a gather since the previous call of coflow_go_take_events. */
typedef struct coflow_go_events {
  const coflow_go_result* results;
  size_t result_count;
  coflow_gather_update updates[COFLOW_GO_MAX_UPDATE_COUNT]; /* Without the final one. */
  size_t update_count;
  bool has_ended; /* The remaining fields are set, and no event follows. */
  coflow_error error;
  coflow_gather_update final_update; /* Its `absent_shards` is NULL. */
  char version[COFLOW_GO_MAX_VERSION_BYTES + 1];
  char error_message[COFLOW_GO_MAX_MESSAGE_BYTES];
} coflow_go_events;

typedef struct coflow_go_gather coflow_go_gather;

typedef struct coflow_go_gather_arguments {
  coflow_gather_options options;
  coflow_gather_extras extras;
  coflow_shard_selection selection;
  size_t shard_count;
  uintptr_t token;
  /* Whether to notify before the end, at each result and at each update. */
  bool streams_results;
  bool streams_updates;
} coflow_go_gather_arguments;

/* A request with the values that otherwise take one cgo call each. */
typedef struct coflow_go_request {
  coflow_request* request;
  uint64_t shard_id;
  const char* version;
  const coflow_metadata_pair* metadata;
  size_t metadata_count;
} coflow_go_request;

/* Call it once, before the other functions. Handlers get the signal mask of the calling thread. */
void coflow_go_initialize(int pipe_descriptor);
int64_t coflow_go_get_time_ns(void);

coflow_error coflow_go_start_gather(coflow_client* client,
                                    const coflow_go_gather_arguments* arguments,
                                    coflow_go_gather** gather);
const coflow_go_events* coflow_go_take_events(coflow_go_gather* gather);
void coflow_go_cancel_gather(coflow_go_gather* gather);
/* Call it only after events with `has_ended`. */
void coflow_go_free_gather(coflow_go_gather* gather);

/* Calls coflowGoHandleRequest for each request, and then coflowGoReleaseService. */
coflow_error coflow_go_serve(coflow_client* client, const char* service, uintptr_t handle,
                             const coflow_serve_options* options, uint32_t concurrency,
                             const coflow_served_shards* shards);
/* Overwrites `request` if the service of this thread's handler has another one. */
bool coflow_go_take_next_request(coflow_go_request* request);
coflow_error coflow_go_watch_cancellation(coflow_request* request, uintptr_t token);
/* Calls coflowGoRunCallback as a callback of `client`, unless that is shut down first. */
coflow_error coflow_go_post_callback(coflow_client* client, uintptr_t token);

/* NOLINTEND(readability-identifier-naming) */

#endif /* COFLOW_GO_NATIVE_H_ */
