/* The C API. It covers most of coflow::Client; see docs/c-api.md.
 *
 * The ABI is stable within a SOVERSION: structures keep their size and their fields, and
 * enumerations only gain values.
 * Every function is thread-safe, except that a handle must not be in use when it is freed.
 * A function that returns coflow_error writes its output parameters only on COFLOW_OK.
 */
#ifndef COFLOW_COFLOW_H_
#define COFLOW_COFLOW_H_

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming): C naming. */

/* As a receiver: the lead. As a sender: any host. */
#define COFLOW_UNKNOWN_HOST 0xFFFF
/* As the version of a registration: it serves all versions. */
#define COFLOW_ANY_VERSION "*"
/* Keep transferring after a miss; the status stays missed. */
#define COFLOW_FINISH_LATE 1u
/* Nothing is synced, copied or replicated, so a restart of a node can lose the coflow's status and
 * flows. For a job that can compute them again. */
#define COFLOW_RECOMPUTABLE 4u
/* For coflow_read_with_flags: if the status cannot be established, return the flows that this host
 * has verified, which may be only a part of the coflow, and not COFLOW_ERROR_OUTCOME_UNKNOWN. */
#define COFLOW_ALLOW_UNKNOWN_STATUS 1u
/* For coflow_read_with_flags: leave flows above 1 MiB in the node's files, so that the result can
 * exceed the job's memory. Each flow's `data` is then NULL; call coflow_read_flow_bytes. */
#define COFLOW_USE_READERS 2u

typedef int32_t coflow_error;
enum {
  COFLOW_OK = 0,
  COFLOW_ERROR_INVALID_ARGUMENT = 1,
  COFLOW_ERROR_PERMISSION_DENIED = 2,
  COFLOW_ERROR_NOT_FOUND = 3,
  COFLOW_ERROR_CONFLICT = 4,
  COFLOW_ERROR_RESOURCE_EXHAUSTED = 5,
  COFLOW_ERROR_MISSED = 6,
  COFLOW_ERROR_OUTCOME_UNKNOWN = 7,
  COFLOW_ERROR_DATA_LOSS = 8,
  COFLOW_ERROR_UNAVAILABLE = 9,
  COFLOW_ERROR_INTERNAL = 10
};

typedef int32_t coflow_status;
enum {
  COFLOW_STATUS_UNKNOWN = -1, /* Only in coflow_read_result and coflow_report. */
  COFLOW_STATUS_PENDING = 0,
  COFLOW_STATUS_ADMITTED = 1,
  COFLOW_STATUS_DEMOTED = 2,
  COFLOW_STATUS_COMPLETE = 3,
  COFLOW_STATUS_MISSED = 4
};

typedef int32_t coflow_miss_reason;
enum {
  COFLOW_MISS_NONE = 0,
  COFLOW_MISS_DEADLINE = 1,
  COFLOW_MISS_CANCELLED = 2,
  COFLOW_MISS_FLOW_FAILED = 3,
  COFLOW_MISS_REFUSED = 4,
  COFLOW_MISS_ENOUGH_REPLIES = 5, /* A gather stopped at its min_reply_count. */
  COFLOW_MISS_SHARD_FAILED = 6,   /* Every shard has a result, and at least one is an error. */
  COFLOW_MISS_NODE_LOST = 7       /* A gather's client lost the connection to its daemon. */
};

typedef struct coflow_client coflow_client;
typedef struct coflow_send coflow_send; /* A flow whose result is outstanding. */

/* A NUL-terminated encoded spec. Functions take it as `const char*`, as it arrives in an RPC. */
typedef struct coflow_spec {
  char text[256];
} coflow_spec;

typedef struct coflow_expected_flow {
  uint64_t id;
  uint16_t receiver;
  uint16_t sender;
} coflow_expected_flow;

typedef struct coflow_update {
  coflow_status status;
  coflow_miss_reason miss_reason;
  int64_t deadline_ns;   /* On this host's CLOCK_MONOTONIC; -1 until derived. */
  uint8_t at_risk;       /* The status may not be known before the deadline. */
  uint8_t finished_late; /* Missed with COFLOW_FINISH_LATE, and now wholly synced. */
  uint8_t is_final;      /* No update follows. */
  /* With at_risk: a receiver that is silent or cannot commit, or COFLOW_UNKNOWN_HOST. */
  uint16_t unreachable_host;
} coflow_update;

typedef struct coflow_flow {
  uint64_t id;
  const void* data;
  size_t size;
} coflow_flow;

/* Allocated by coflow_read. Every pointer stays valid until coflow_free_read_result. */
typedef struct coflow_read_result {
  coflow_status status;     /* Complete, missed or unknown. */
  const coflow_flow* flows; /* Verified flows, sorted by id. */
  size_t flow_count;
  const uint64_t* missing_flow_ids;
  size_t missing_flow_count;
} coflow_read_result;

/* Selects coflows by every field that is not zero or NULL. */
typedef struct coflow_filter {
  const uint64_t* coflow_id;
  const uint32_t* owner_uid;
  int64_t min_age_ns; /* See coflow_report. */
  uint8_t is_running_only;
} coflow_filter;

/* What this host knows of a stored coflow. */
typedef struct coflow_report {
  coflow_spec spec;
  coflow_update update;
  uint64_t coflow_id;
  uint64_t received_bytes;
  int64_t age_ns; /* The time since it ended, if this host has unreleased flows; otherwise -1. */
  uint32_t owner_uid;
} coflow_report;

/* `reports` stays valid until coflow_free_report_list. */
typedef struct coflow_report_list {
  const coflow_report* reports;
  size_t report_count;
} coflow_report_list;

/* Runs on a thread of the client, and must not block. It overlaps another callback only after
 * coflow_allow_concurrent_notices. `update` is NULL unless `error` is COFLOW_OK. The last call has
 * an error or `is_final`. */
typedef void (*coflow_update_callback)(void* context, coflow_error error,
                                       const coflow_update* update);

/* The types of a gather. gather.h describes each field's C++ counterpart, and states the limits. */

typedef struct coflow_bytes {
  const void* data;
  size_t size;
} coflow_bytes;

/* One request to a service. The library allocates it, and coflow_reply or coflow_fail_request frees
 * it, so call exactly one of those for each request, even for a cancelled one. */
typedef struct coflow_request {
  coflow_bytes payload;
  int64_t deadline_ns; /* On this host's CLOCK_MONOTONIC. */
  uint64_t coflow_id;
  uint32_t shard_index;
  uint32_t caller_uid;
  uint16_t caller_host;
} coflow_request;

/* In both kinds of options, a field that is zero has its default value. */
typedef struct coflow_serve_options {
  const uint32_t*
      allowed_uids; /* The users who may call the service, besides its owner and root. */
  size_t allowed_uid_count;
  uint32_t thread_count; /* How many calls of the handler may run at once; by default 1. */
  uint8_t allow_all_users;
} coflow_serve_options;

typedef struct coflow_shard {
  const uint16_t* replicas; /* The ids of the hosts that can answer for the shard. */
  size_t replica_count;
} coflow_shard;

typedef struct coflow_gather_options {
  const char* service;
  coflow_bytes request; /* Sent to every shard. */
  int64_t timeout_ns;   /* May be zero if there is a parent. */
  const coflow_shard* shards;
  size_t shard_count;
  const coflow_bytes* shard_requests; /* One for each shard, in place of `request`. */
  const coflow_request* parent;       /* The request that this nested gather helps to answer. */
  const uint32_t* service_owner_uid;  /* The user who serves `service`; by default the caller. */
  uint64_t coflow_id;
  uint32_t min_reply_count; /* Stop after this many replies; by default, wait for all. */
  uint32_t weight;          /* By default 1. */
} coflow_gather_options;

typedef struct coflow_metadata_pair {
  coflow_bytes key;
  coflow_bytes value;
} coflow_metadata_pair;

/* The options of a gather that were added in 0.5.0. A field that is zero has no effect. */
typedef struct coflow_gather_extras {
  int64_t expected_handler_time_ns;
  const coflow_metadata_pair* metadata;
  size_t metadata_count;
  const uint64_t* shard_ids; /* One for each shard. */
  uint32_t required_reply_count;
} coflow_gather_extras;

/* The shards of a gather by id, whose options have no `shards`. */
typedef struct coflow_shard_selection {
  const uint64_t* shard_ids; /* `shard_requests` has one request for each. */
  size_t shard_id_count;
  const char* version;             /* NULL: the node chooses one. */
  const uint16_t* preferred_hosts; /* A healthy replica on one of these is asked first. */
  size_t preferred_host_count;
} coflow_shard_selection;

/* What a registration serves. A pointer that is NULL has the default in coflow_serve_shards, and
 * keeps the current value in coflow_update_service. */
typedef struct coflow_served_shards {
  const uint64_t* shard_ids;
  size_t shard_id_count;
  const char* version;    /* By default none. COFLOW_ANY_VERSION serves every version. */
  const uint32_t* weight; /* By default 100. */
} coflow_served_shards;

/* The verified reply of one shard, or its error. */
typedef struct coflow_shard_result {
  coflow_bytes payload;
  const char* error_message; /* Empty if `error` is COFLOW_OK. */
  coflow_error error;
  uint32_t shard_index;
  uint16_t host; /* The replica that answered. */
} coflow_shard_result;

/* Where the time of one shard went; see coflow::ReplyTiming. The six times add up to the result's
 * latency. A time that is unknown is -1, and `attempt_count` is 0 with a daemon of 0.6.0. */
typedef struct coflow_reply_timing {
  int64_t request_delay_ns; /* Until the request left for the replica that answered. */
  int64_t network_ns;       /* In both directions, with relays, grants and retries. */
  int64_t host_delay_ns;    /* The replica's node was paused or short of CPU. */
  int64_t queue_ns;         /* The wait for a worker. */
  int64_t handler_ns;
  int64_t callback_delay_ns; /* From the reply's arrival on this host to its callback. */
  uint32_t attempt_count;    /* The replicas that were asked. */
  uint32_t retry_count;      /* The requests that were repeated. */
} coflow_reply_timing;

typedef struct coflow_gather_update {
  coflow_status status;
  coflow_miss_reason miss_reason;
  int64_t deadline_ns;           /* On this host's CLOCK_MONOTONIC. */
  const uint32_t* absent_shards; /* If missed: the shards that failed or have no result. */
  size_t absent_shard_count;
  uint32_t reply_count; /* The replies so far, not counting errors. */
  uint8_t at_risk;      /* The deadline is near and replies are still absent. */
  uint8_t is_final;     /* No result or update follows. */
} coflow_gather_update;

/* Allocated by coflow_gather. Every pointer stays valid until coflow_free_gather_result. */
typedef struct coflow_gather_result {
  coflow_gather_update update;              /* Complete or missed. */
  const coflow_shard_result* shard_results; /* In the order of their arrival. */
  size_t shard_result_count;
} coflow_gather_result;

typedef struct coflow_gather_handle coflow_gather_handle;
typedef struct coflow_buffer coflow_buffer; /* A reference to the immutable bytes of a reply. */

/* A handler may block, and may answer `request` later, from any thread. */
typedef void (*coflow_handler)(void* context, coflow_request* request);
/* These four run like a coflow_update_callback. Their arguments are valid until they return. */
typedef void (*coflow_callback)(void* context);
typedef void (*coflow_shard_result_callback)(void* context, const coflow_shard_result* result);
typedef void (*coflow_gather_update_callback)(void* context, coflow_error error,
                                              const coflow_gather_update* update);
/* In the final update, `version` is that of the replies. Otherwise it is empty. */
typedef void (*coflow_versioned_update_callback)(void* context, coflow_error error,
                                                 const coflow_gather_update* update,
                                                 const char* version);

/* Says that the library no longer uses `context`. It runs once, on any thread, also if the function
 * that got it fails. It must neither block nor call the library. */
typedef void (*coflow_release_callback)(void* context);

/* The library's version, such as "0.1.0". */
const char* coflow_get_version(void);
/* Describes the calling thread's latest error; valid until the thread's next error. */
const char* coflow_get_error_message(void);
/* For a language that may change threads between two calls, such as Go. A function that returns an
 * error also sets errno to an id for that error, which such languages capture with the result. This
 * copies the error's message, NUL-terminated and truncated to `size` bytes, on any thread. It fails
 * with COFLOW_ERROR_NOT_FOUND once 16,384 later errors have occurred in the process. */
coflow_error coflow_copy_error_message(int error_id, char* message, size_t size);

/* A NULL `socket_path` means $COFLOW_SOCKET, or else /run/coflow/coflowd.sock. */
coflow_error coflow_connect(const char* socket_path, coflow_client** client);
/* Runs the node of `host`, a name or an id, inside this process in place of coflowd, until the
 * client is closed. `data_directory` may be NULL unless the node is to hold stored coflows. If
 * `socket_path` is not NULL, the node also serves the host's other jobs there. */
coflow_error coflow_start_embedded(const char* cluster_file, const char* host,
                                   const char* data_directory, const char* socket_path,
                                   coflow_client** client);
/* The fields are those of coflow::JoinOptions. Only `seeds` is required: "host:port" of a running
 * node, or several with commas between them. */
typedef struct coflow_join_options {
  const char* seeds;
  const char* key_file;
  const char* name;
  const char* rack;
  const char* zone;
  const char* bind_address;
  const char* address;
  double link_mbps;
  const char* metrics_address;
  const char* socket_path;
} coflow_join_options;
/* As coflow_start_embedded, for a node that joins without a cluster file and runs only gathers. */
coflow_error coflow_join_cluster(const coflow_join_options* options, coflow_client** client);
/* Stops every service as coflow_stop_serving does. Unfinished requests then fail with
 * COFLOW_ERROR_UNAVAILABLE. Accepts NULL. */
void coflow_close_client(coflow_client* client);
/* Does the work of coflow_close_client, but leaves `client` allocated, so it may overlap other
 * calls except itself. Those that wait, and later ones, fail with COFLOW_ERROR_UNAVAILABLE. Accepts
 * NULL.
 */
void coflow_shut_down_client(coflow_client* client);

/* Declares that the update callbacks of later gathers and watches are thread-safe. Their at_risk
 * may then overlap any other callback instead of waiting for it. The update callbacks of one gather
 * or watch still never overlap each other. */
coflow_error coflow_allow_concurrent_notices(coflow_client* client);

coflow_error coflow_get_host_id(coflow_client* client, uint16_t* host_id);
coflow_error coflow_find_host(coflow_client* client, const char* name, uint16_t* host_id);

/* Calls `callback` at `time_ns` on CLOCK_MONOTONIC, unless the client is closed first. */
coflow_error coflow_run_at(coflow_client* client, int64_t time_ns, coflow_callback callback,
                           void* context);

/* Registers `handler` for the requests to `service` on this host. `options` may be NULL. `context`
 * must stay valid until coflow_stop_serving or coflow_close_client returns to a caller that is
 * neither a callback nor a handler. */
coflow_error coflow_serve(coflow_client* client, const char* service, coflow_handler handler,
                          void* context, const coflow_serve_options* options);
/* The same for a job that answers from its own threads, and can work on `concurrency` requests at
 * once. No more than that are then unanswered. */
coflow_error coflow_serve_with_concurrency(coflow_client* client, const char* service,
                                           coflow_handler handler, void* context,
                                           const coflow_serve_options* options,
                                           uint32_t concurrency);
/* The same for shard ids and a version. It returns once other hosts can find the shards, and
 * `handler` can run before that. `concurrency` may be 0. */
coflow_error coflow_serve_shards(coflow_client* client, const char* service, coflow_handler handler,
                                 void* context, const coflow_serve_options* options,
                                 uint32_t concurrency, const coflow_served_shards* shards);
/* The same, and `release` follows the last call of `handler`. It may be NULL. */
coflow_error coflow_serve_with_release(coflow_client* client, const char* service,
                                       coflow_handler handler, void* context,
                                       coflow_release_callback release,
                                       const coflow_serve_options* options, uint32_t concurrency,
                                       const coflow_served_shards* shards);
/* Changes the registration of coflow_serve_shards. It returns once other hosts know the change, and
 * the requests for what it removes are answered, or 10 s have passed. `current_version` selects the
 * registration, and may be NULL if the client has only one for `service`. */
coflow_error coflow_update_service(coflow_client* client, const char* service,
                                   const char* current_version, const coflow_served_shards* shards);
/* Sends new requests for `service` elsewhere, and cancels those that are still unanswered after 10
 * s. Unless it is called from a callback or a handler, it waits for the answers and the handlers.
 */
coflow_error coflow_stop_serving(coflow_client* client, const char* service);
coflow_error coflow_stop_serving_with_timeout(coflow_client* client, const char* service,
                                              int64_t timeout_ns);
/* The same for only the registrations that have `version`, or for all if it is NULL. */
coflow_error coflow_stop_serving_version(coflow_client* client, const char* service,
                                         const char* version, int64_t timeout_ns);
/* As coflow_stop_serving_version in a callback: on any thread, it returns without waiting. */
coflow_error coflow_retire_service(coflow_client* client, const char* service, const char* version,
                                   int64_t timeout_ns);
/* The version for which the handler must answer. It stays valid until `request` is answered. */
coflow_error coflow_get_request_version(const coflow_request* request, const char** version);
/* The id that the caller chose for the shard, or else its index. */
coflow_error coflow_get_shard_id(const coflow_request* request, uint64_t* shard_id);
/* The pairs stay valid until `request` is answered. */
coflow_error coflow_get_metadata(const coflow_request* request, const coflow_metadata_pair** pairs,
                                 size_t* pair_count);
/* Answers with a copy of `data`. It frees `request` even if it fails, and the caller of the gather
 * then gets the error too. */
coflow_error coflow_reply(coflow_request* request, const void* data, size_t size);
/* The same without a copy. The reply has its own reference to the bytes of `buffer`. */
coflow_error coflow_reply_with_buffer(coflow_request* request, const coflow_buffer* buffer);
/* Answers with `error` and frees `request`. `message` may be NULL. */
coflow_error coflow_fail_request(coflow_request* request, coflow_error error, const char* message);
/* Keeps `request` and all that it points to valid, even after its answer, until a matching call of
 * coflow_release_request. It must still be answered exactly once. Both accept NULL. */
void coflow_retain_request(coflow_request* request);
void coflow_release_request(coflow_request* request);
/* For a language that is slow to enter. In a handler, it has the effect of returning and of being
 * called again: it returns the service's next request, or NULL if none can start at once. Outside a
 * handler it returns NULL. */
coflow_request* coflow_take_next_request(void);
/* For a language in which a handler can end its thread without returning. The handler calls it
 * after its answer. The library replaces the thread, and no longer waits for the handler. It
 * returns only with an error, such as outside a handler of `client`. */
coflow_error coflow_abandon_handler_thread(coflow_client* client);
/* For a language that destroys a dropped request only much later. If `request` is cancelled and
 * holds a worker of a stated `concurrency`, it fails at once, which frees that worker. It stays
 * valid and keeps its cancel callbacks until its one answer, which is then discarded. */
coflow_error coflow_free_worker_if_cancelled(coflow_request* request);
/* Returns nonzero once an answer is useless, because the gather has ended. */
int coflow_is_request_cancelled(const coflow_request* request);
/* Calls `callback` once if `request` is cancelled before it is answered, and at once if it is
 * cancelled already. An answer waits for a running `callback`, so `context` may be freed after it.
 */
coflow_error coflow_add_cancel_callback(coflow_request* request, coflow_callback callback,
                                        void* context);

/* Sends a request to each shard and waits until the gather is complete or missed. */
coflow_error coflow_gather(coflow_client* client, const coflow_gather_options* options,
                           coflow_gather_result** result);
/* `extras` may be NULL. */
coflow_error coflow_gather_with_extras(coflow_client* client, const coflow_gather_options* options,
                                       const coflow_gather_extras* extras,
                                       coflow_gather_result** result);
/* The same by shard id. With `shards` in `options`, `selection` may name only a version. */
coflow_error coflow_gather_shards(coflow_client* client, const coflow_gather_options* options,
                                  const coflow_gather_extras* extras,
                                  const coflow_shard_selection* selection,
                                  coflow_gather_result** result);
/* The version of the replies, for the query's next phase. It is valid as long as `result`. */
coflow_error coflow_get_result_version(const coflow_gather_result* result, const char** version);
/* One timing for each of `result->shard_results`. They are valid as long as `result`. */
coflow_error coflow_get_reply_timings(const coflow_gather_result* result,
                                      const coflow_reply_timing** timings);
/* Accepts NULL. */
void coflow_free_gather_result(coflow_gather_result* result);
/* Starts a gather, and reports each shard's result and each change of the status. If it returns
 * COFLOW_OK, `context` must stay valid until the last call of `on_update`, which has an error or
 * `is_final`. `handle` may be NULL; otherwise pass `*handle` to coflow_free_gather_handle. It is
 * set before the first callback, which can run before this function returns. */
coflow_error coflow_start_gather(coflow_client* client, const coflow_gather_options* options,
                                 coflow_shard_result_callback on_result,
                                 coflow_gather_update_callback on_update, void* context,
                                 coflow_gather_handle** handle);
/* `extras` may be NULL. */
coflow_error coflow_start_gather_with_extras(coflow_client* client,
                                             const coflow_gather_options* options,
                                             const coflow_gather_extras* extras,
                                             coflow_shard_result_callback on_result,
                                             coflow_gather_update_callback on_update, void* context,
                                             coflow_gather_handle** handle);
/* The same by shard id; see coflow_gather_shards. */
coflow_error coflow_start_gather_shards(coflow_client* client, const coflow_gather_options* options,
                                        const coflow_gather_extras* extras,
                                        const coflow_shard_selection* selection,
                                        coflow_shard_result_callback on_result,
                                        coflow_versioned_update_callback on_update, void* context,
                                        coflow_gather_handle** handle);
/* Keeps `result->payload` valid until coflow_free_buffer, even after the client is closed. `result`
 * must be the argument of a running coflow_shard_result_callback. */
coflow_error coflow_retain_payload(const coflow_shard_result* result, coflow_buffer** buffer);
/* Refers to `data`, which must not change until `release` runs. `release` may be NULL. A node can
 * keep a reply until its deadline, and counts only `size`, so `context` should own little other
 * memory. */
coflow_error coflow_create_buffer(const void* data, size_t size, coflow_release_callback release,
                                  void* context, coflow_buffer** buffer);
/* Accepts NULL. */
void coflow_free_buffer(coflow_buffer* buffer);
/* `result` must be the argument of a running coflow_shard_result_callback. */
coflow_error coflow_get_reply_timing(const coflow_shard_result* result,
                                     coflow_reply_timing* timing);
/* Ends the gather, unless it has ended or its client is closed. */
coflow_error coflow_cancel_gather(const coflow_gather_handle* handle);
/* The gather keeps running. Accepts NULL. */
void coflow_free_gather_handle(coflow_gather_handle* handle);

/* Starts the timeout. `flags` is 0 or a bitwise OR of COFLOW_FINISH_LATE and
 * COFLOW_RECOMPUTABLE. */
coflow_error coflow_create_spec(coflow_client* client, uint64_t coflow_id, int64_t timeout_ns,
                                uint32_t weight, uint32_t flags, const coflow_expected_flow* flows,
                                size_t flow_count, coflow_spec* spec);
/* The same, and each receiver releases its flows `retention_seconds` after the coflow has ended. */
coflow_error coflow_create_spec_with_retention(coflow_client* client, uint64_t coflow_id,
                                               int64_t timeout_ns, uint32_t weight, uint32_t flags,
                                               int64_t retention_seconds,
                                               const coflow_expected_flow* flows, size_t flow_count,
                                               coflow_spec* spec);
/* Opens the coflow on the host that created `spec`, with the same `flows`. */
coflow_error coflow_open(coflow_client* client, const char* spec, const coflow_expected_flow* flows,
                         size_t flow_count);

/* Starts one flow from a copy of `data`. Pass `*send` to coflow_finish_send or coflow_free_send. */
coflow_error coflow_send_bytes(coflow_client* client, const char* spec, uint64_t flow_id,
                               uint16_t receiver, const void* data, size_t size,
                               coflow_send** send);
/* The same from a file, which must not change until the send has ended. */
coflow_error coflow_send_file(coflow_client* client, const char* spec, uint64_t flow_id,
                              uint16_t receiver, const char* path, coflow_send** send);
/* The same for `size` bytes of the file, from `offset`. */
coflow_error coflow_send_file_range(coflow_client* client, const char* spec, uint64_t flow_id,
                                    uint16_t receiver, const char* path, uint64_t offset,
                                    uint64_t size, coflow_send** send);
/* Waits for the flow's result and frees `send`. COFLOW_OK means that the coflow is complete, or has
 * finished late. In a callback it fails instead of waiting, and the flow goes on. */
coflow_error coflow_finish_send(coflow_send* send);
/* Discards the result; the flow keeps running. Accepts NULL. */
void coflow_free_send(coflow_send* send);

/* If it returns COFLOW_OK, `context` must stay valid until the last call of `callback`. */
coflow_error coflow_watch(coflow_client* client, const char* spec, coflow_update_callback callback,
                          void* context);
/* Blocks until the final update. */
coflow_error coflow_wait(coflow_client* client, const char* spec, coflow_update* update);
coflow_error coflow_get_status(coflow_client* client, const char* spec, coflow_update* update);
/* At the lead: makes `to_host` the receiver of the flows of `from_host`. Then send them again. */
coflow_error coflow_move_receiver(coflow_client* client, const char* spec, uint16_t from_host,
                                  uint16_t to_host);
/* Returns the terminal status, which can be complete. */
coflow_error coflow_cancel(coflow_client* client, const char* spec, coflow_update* update);

/* Waits for the outcome, then returns this host's flows; all of them if `flow_id_count` is 0. */
coflow_error coflow_read(coflow_client* client, const char* spec, const uint64_t* flow_ids,
                         size_t flow_id_count, coflow_read_result** result);
/* `flags` is 0 or a bitwise OR of COFLOW_ALLOW_UNKNOWN_STATUS and COFLOW_USE_READERS. */
coflow_error coflow_read_with_flags(coflow_client* client, const char* spec,
                                    const uint64_t* flow_ids, size_t flow_id_count, uint32_t flags,
                                    coflow_read_result** result);
/* Copies `size` bytes from `offset` of `result->flows[flow_index]`. Fails with
 * COFLOW_ERROR_DATA_LOSS if the node's disk has failed since the read. */
coflow_error coflow_read_flow_bytes(const coflow_read_result* result, size_t flow_index,
                                    uint64_t offset, void* destination, size_t size);
/* Accepts NULL. */
void coflow_free_read_result(coflow_read_result* result);
/* Durably frees this host's flows and the senders' copies; all if `flow_id_count` is 0. Waits for
 * the client's earlier reads of the coflow, and frees nothing if one fails to return its flows. */
coflow_error coflow_release(coflow_client* client, const char* spec, const uint64_t* flow_ids,
                            size_t flow_id_count);

/* Lists the caller's stored coflows (root: everyone's) that this host knows and that match. */
coflow_error coflow_find_coflows(coflow_client* client, const coflow_filter* filter,
                                 coflow_report_list** list);
/* Releases this host's flows of the ended coflows that match, and lists those coflows. */
coflow_error coflow_release_coflows(coflow_client* client, const coflow_filter* filter,
                                    coflow_report_list** list);
/* Accepts NULL. */
void coflow_free_report_list(coflow_report_list* list);

/* NOLINTEND(readability-identifier-naming) */

#ifdef __cplusplus
}
#endif

#endif /* COFLOW_COFLOW_H_ */
