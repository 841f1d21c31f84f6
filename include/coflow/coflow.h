/* The C API. It mirrors the blocking methods of coflow::Client; see docs/c-api.md.
 *
 * The ABI is stable within a SOVERSION: structures never change, and enumerations only gain values.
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
/* Keep transferring after a miss; the status stays missed. */
#define COFLOW_FINISH_LATE 1u
/* Each flow is sent from its listed sender. See CoflowOptions::has_fixed_senders in client.h. */
#define COFLOW_FIXED_SENDERS 2u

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
  COFLOW_STATUS_UNKNOWN = -1, /* Only in coflow_read_result. */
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
  COFLOW_MISS_REFUSED = 4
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

/* Runs on a thread of the client, never during another callback, and must not block. `update` is
 * NULL unless `error` is COFLOW_OK. The last call has an error or `is_final`. */
typedef void (*coflow_update_callback)(void* context, coflow_error error,
                                       const coflow_update* update);

/* The library's version, such as "0.1.0". */
const char* coflow_get_version(void);
/* Describes the calling thread's latest error; valid until the thread's next error. */
const char* coflow_get_error_message(void);

/* A NULL `socket_path` means $COFLOW_SOCKET, or else /run/coflow/coflowd.sock. */
coflow_error coflow_connect(const char* socket_path, coflow_client** client);
/* Unfinished requests fail with COFLOW_ERROR_UNAVAILABLE. Accepts NULL. */
void coflow_close_client(coflow_client* client);

coflow_error coflow_get_host_id(coflow_client* client, uint16_t* host_id);
coflow_error coflow_find_host(coflow_client* client, const char* name, uint16_t* host_id);

/* Starts the timeout. `flags` is 0 or a bitwise OR of COFLOW_FINISH_LATE and
 * COFLOW_FIXED_SENDERS. */
coflow_error coflow_create_spec(coflow_client* client, uint64_t coflow_id, int64_t timeout_ns,
                                uint32_t weight, uint32_t flags, const coflow_expected_flow* flows,
                                size_t flow_count, coflow_spec* spec);
/* Opens the coflow on the host that created `spec`, with the same `flows`. */
coflow_error coflow_open(coflow_client* client, const char* spec, const coflow_expected_flow* flows,
                         size_t flow_count);

/* Starts one flow from a copy of `data`. Pass `*send` to coflow_finish_send or coflow_free_send. */
coflow_error coflow_send_bytes(coflow_client* client, const char* spec, uint64_t flow_id,
                               uint16_t receiver, const void* data, size_t size,
                               coflow_send** send);
/* The same from a file, which must not change until the receiver releases the flow. */
coflow_error coflow_send_file(coflow_client* client, const char* spec, uint64_t flow_id,
                              uint16_t receiver, const char* path, coflow_send** send);
/* Waits for the flow's result and frees `send`. COFLOW_OK means that the coflow is complete. */
coflow_error coflow_finish_send(coflow_send* send);
/* Discards the result; the flow keeps running. Accepts NULL. */
void coflow_free_send(coflow_send* send);

/* If it returns COFLOW_OK, `context` must stay valid until the last call of `callback`. */
coflow_error coflow_watch(coflow_client* client, const char* spec, coflow_update_callback callback,
                          void* context);
/* Blocks until the final update. */
coflow_error coflow_wait(coflow_client* client, const char* spec, coflow_update* update);
coflow_error coflow_get_status(coflow_client* client, const char* spec, coflow_update* update);
/* Returns the terminal status, which can be complete. */
coflow_error coflow_cancel(coflow_client* client, const char* spec, coflow_update* update);

/* Waits for the outcome, then returns this host's flows; all of them if `flow_id_count` is 0. */
coflow_error coflow_read(coflow_client* client, const char* spec, const uint64_t* flow_ids,
                         size_t flow_id_count, coflow_read_result** result);
/* Accepts NULL. */
void coflow_free_read_result(coflow_read_result* result);
/* Durably frees this host's flows and the senders' copies; all if `flow_id_count` is 0. */
coflow_error coflow_release(coflow_client* client, const char* spec, const uint64_t* flow_ids,
                            size_t flow_id_count);

/* NOLINTEND(readability-identifier-naming) */

#ifdef __cplusplus
}
#endif

#endif /* COFLOW_COFLOW_H_ */
