#include "native.h"

#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "_cgo_export.h"

/* A gather that does not stream its results still notifies at this many untaken bytes, so that Go
 * copies them while the others arrive. */
enum { kNotificationThresholdBytes = 256 << 10 };

struct coflow_go_gather {
  coflow_gather_handle* handle;
  uintptr_t token;
  bool streams_results;
  bool streams_updates;
  coflow_go_events taken; /* Only the gather's goroutine uses it. */

  pthread_mutex_t mutex;
  bool is_notified;
  size_t pending_bytes;
  coflow_go_events pending;
  coflow_go_result results[]; /* A gather has at most one result for each shard. */
};

static int notification_pipe = -1;
static sigset_t go_signal_mask;

void coflow_go_initialize(int pipe_descriptor) {
  notification_pipe = pipe_descriptor;
  pthread_sigmask(SIG_BLOCK, NULL, &go_signal_mask);
}

int64_t coflow_go_get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

/* Nothing closes the pipe, and a write of fewer than PIPE_BUF bytes is atomic. */
static void Notify(void* context) {
  const uintptr_t token = (uintptr_t)context;
  while (write(notification_pipe, &token, sizeof token) < 0 && errno == EINTR) continue;
}

/* After the final update, Go may free `gather` as soon as it is unlocked. */
static void UnlockAndNotify(coflow_go_gather* gather, bool should_notify) {
  const uintptr_t token = gather->token;
  should_notify = should_notify && !gather->is_notified;
  gather->is_notified |= should_notify;
  pthread_mutex_unlock(&gather->mutex);
  if (should_notify) Notify((void*)token);
}

static void StoreResult(void* context, const coflow_shard_result* source) {
  coflow_go_gather* gather = context;
  coflow_go_result stored = {.result = *source};
  coflow_get_reply_timing(source, &stored.timing);
  if (gather->streams_results) stored.store_time_ns = coflow_go_get_time_ns();
  if (source->error != COFLOW_OK) {
    stored.result.error_message = strdup(source->error_message);
  } else {
    stored.result.error_message = NULL;
    if (coflow_retain_payload(source, &stored.buffer) != COFLOW_OK) abort(); /* Out of memory. */
  }
  pthread_mutex_lock(&gather->mutex);
  gather->results[gather->pending.results - gather->results + gather->pending.result_count++] =
      stored;
  gather->pending_bytes += source->payload.size;
  UnlockAndNotify(gather,
                  gather->streams_results || gather->pending_bytes >= kNotificationThresholdBytes);
}

static void StoreUpdate(void* context, coflow_error error, const coflow_gather_update* update,
                        const char* version) {
  coflow_go_gather* gather = context;
  coflow_go_events* pending = &gather->pending;
  pthread_mutex_lock(&gather->mutex);
  pending->has_ended = error != COFLOW_OK || update->is_final;
  if (error != COFLOW_OK) {
    pending->error = error;
    snprintf(pending->error_message, sizeof pending->error_message, "%s",
             coflow_get_error_message());
  } else if (update->is_final) {
    pending->final_update = *update;
    pending->final_update.absent_shards = NULL;
    snprintf(pending->version, sizeof pending->version, "%s", version);
  } else if (gather->streams_updates) {
    if (pending->update_count < COFLOW_GO_MAX_UPDATE_COUNT) ++pending->update_count;
    pending->updates[pending->update_count - 1] = *update;
  }
  UnlockAndNotify(gather, pending->has_ended || gather->streams_updates);
}

coflow_error coflow_go_start_gather(coflow_client* client,
                                    const coflow_go_gather_arguments* arguments,
                                    coflow_go_gather** output) {
  coflow_go_gather* gather =
      malloc(sizeof *gather + arguments->shard_count * sizeof gather->results[0]);
  if (gather == NULL) abort(); /* As Go does without memory. */
  *gather = (coflow_go_gather){.token = arguments->token,
                               .streams_results = arguments->streams_results,
                               .streams_updates = arguments->streams_updates,
                               .mutex = PTHREAD_MUTEX_INITIALIZER,
                               .pending.results = gather->results};
  const coflow_error error = coflow_start_gather_shards(
      client, &arguments->options, &arguments->extras, &arguments->selection, StoreResult,
      StoreUpdate, gather, &gather->handle);
  if (error == COFLOW_OK) {
    *output = gather;
  } else {
    free(gather); /* It preserves errno. */
  }
  return error;
}

static void FreeTakenResults(coflow_go_gather* gather) {
  for (size_t index = 0; index < gather->taken.result_count; ++index) {
    coflow_free_buffer(gather->taken.results[index].buffer);
    free((char*)gather->taken.results[index].result.error_message);
  }
}

const coflow_go_events* coflow_go_take_events(coflow_go_gather* gather) {
  FreeTakenResults(gather);
  pthread_mutex_lock(&gather->mutex);
  gather->taken = gather->pending;
  gather->pending.results += gather->pending.result_count;
  gather->pending.result_count = 0;
  gather->pending.update_count = 0;
  gather->pending_bytes = 0;
  gather->is_notified = false;
  pthread_mutex_unlock(&gather->mutex);
  return &gather->taken;
}

void coflow_go_cancel_gather(coflow_go_gather* gather) { coflow_cancel_gather(gather->handle); }

void coflow_go_free_gather(coflow_go_gather* gather) {
  FreeTakenResults(gather);
  coflow_free_gather_handle(gather->handle);
  pthread_mutex_destroy(&gather->mutex);
  free(gather);
}

static void DescribeRequest(coflow_request* source, coflow_go_request* request) {
  request->request = source;
  coflow_get_shard_id(source, &request->shard_id);
  coflow_get_request_version(source, &request->version);
  coflow_get_metadata(source, &request->metadata, &request->metadata_count);
}

static void HandleRequest(void* context, coflow_request* source) {
  /* The library's threads block signals, and a program that a handler starts would inherit that. */
  static _Thread_local bool has_go_signal_mask;
  if (!has_go_signal_mask) pthread_sigmask(SIG_SETMASK, &go_signal_mask, NULL);
  has_go_signal_mask = true;
  coflow_go_request request;
  DescribeRequest(source, &request);
  coflowGoHandleRequest((uintptr_t)context, &request);
}

bool coflow_go_take_next_request(coflow_go_request* request) {
  coflow_request* source = coflow_take_next_request();
  if (source != NULL) DescribeRequest(source, request);
  return source != NULL;
}

static void ReleaseService(void* context) { coflowGoReleaseService((uintptr_t)context); }

coflow_error coflow_go_serve(coflow_client* client, const char* service, uintptr_t handle,
                             const coflow_serve_options* options, uint32_t concurrency,
                             const coflow_served_shards* shards) {
  return coflow_serve_with_release(client, service, HandleRequest, (void*)handle, ReleaseService,
                                   options, concurrency, shards);
}

coflow_error coflow_go_watch_cancellation(coflow_request* request, uintptr_t token) {
  return coflow_add_cancel_callback(request, Notify, (void*)token);
}

static void RunCallback(void* context) { coflowGoRunCallback((uintptr_t)context); }

coflow_error coflow_go_post_callback(coflow_client* client, uintptr_t token) {
  return coflow_run_at(client, coflow_go_get_time_ns(), RunCallback, (void*)token);
}
