// Requests from local clients to the core, and its replies. Every request in this file can be
// repeated; gather_requests.h has those of gathers.
#pragma once

#include <variant>

#include "base/admission_limits.h"
#include "base/gather_requests.h"
#include "base/payload.h"
#include "coflow/types.h"

namespace coflow {

using ClientId = uint64_t;

struct RequestHandle {
  ClientId client = 0;
  uint64_t request_id = 0;

  bool operator==(const RequestHandle&) const = default;
};

// Replies: Done; with `watch`, those of WatchRequest instead.
struct OpenRequest {
  CoflowSpec spec;
  std::vector<ExpectedFlow> flows;
  bool watch = false;
};

// Reply: Done, once the coflow is complete or finished late with this attempt.
struct SendRequest {
  CoflowSpec spec;
  FlowId flow_id = 0;
  HostId receiver = kUnknownHost;  // kUnknownHost: the lead.
  uint64_t checksum = 0;           // ComputeChecksum of the payload, taken by the client.
  PayloadRef payload;
};

// Replies: a StatusUpdate for each change, up to the one for which IsFinalUpdate holds. On the lead
// the deadline is Time(spec.rank) and an unchanged pending status is not reported. Elsewhere the
// first update comes when the lead has answered, and carries the deadline.
struct WatchRequest {
  CoflowSpec spec;
  // When the job made the call, on the node's clock. A stalled node reads the request much later.
  std::optional<Time> start_time = std::nullopt;
};

// Reply: FlowData, once the outcome is final.
struct ReadRequest {
  CoflowSpec spec;
  std::vector<FlowId> flow_ids;
  bool allow_unknown_status = false;
  // The node first verifies the stored bytes, and recovers the flows that are damaged.
  bool verify_storage = false;
  bool map_files = false;  // Only the client library uses it; see ReadOptions.
};

// Reply: Done, once the release is durable.
struct ReleaseRequest {
  CoflowSpec spec;
  std::vector<FlowId> flow_ids;
  bool force_sync = false;
};

// Takes the position of a Release that the library defers until an earlier Read has its result, so
// that the node refuses no later coflow for the storage that the Release will free. It has no
// reply, and replaces the client's previous one for the coflow.
struct PendingReleaseRequest {
  CoflowSpec spec;
  // That the client's unfinished Releases of this kind name: kMaxFlowCount for all flows, and 0
  // once none is left.
  uint32_t flow_count = 0;
};

// Reply: the terminal StatusUpdate.
struct CancelRequest {
  CoflowSpec spec;
};

// Reply: one StatusUpdate.
struct StatusRequest {
  CoflowSpec spec;
};

// Reply: ReportList, which is one page.
struct ListRequest {
  CoflowFilter filter;
  uint64_t first_key = 0;
};

// Reply: Done, once `to_host` expects the flows.
struct MoveRequest {
  CoflowSpec spec;
  HostId from_host = kUnknownHost;
  HostId to_host = kUnknownHost;
};

using ClientRequest =
    std::variant<OpenRequest, SendRequest, WatchRequest, ReadRequest, ReleaseRequest, CancelRequest,
                 StatusRequest, ListRequest, GatherRequest, ServeRequest, AnswerRequest,
                 StopRequest, MoveRequest, DeferRequest, RetireRequest, PendingReleaseRequest,
                 ServiceUpdateRequest>;

// Null for a request that names no coflow.
inline const CoflowSpec* FindSpec(const ClientRequest& request) {
  return std::visit(
      [](const auto& alternative) -> const CoflowSpec* {
        if constexpr (requires { alternative.spec; }) return &alternative.spec;
        return nullptr;
      },
      request);
}

// True for the requests that continue an operation, and have no reply.
inline bool IsContinuation(const ClientRequest& request) {
  return std::holds_alternative<AnswerRequest>(request) ||
         std::holds_alternative<DeferRequest>(request) ||
         std::holds_alternative<RetireRequest>(request) ||
         std::holds_alternative<StopRequest>(request);
}

// True for the requests of gather_requests.h.
inline bool IsGatherMessage(const ClientRequest& request) {
  return std::holds_alternative<GatherRequest>(request) ||
         std::holds_alternative<ServeRequest>(request) ||
         std::holds_alternative<ServiceUpdateRequest>(request) || IsContinuation(request);
}

struct Done {};

struct StoredFlow {
  FlowId id = 0;
  uint64_t checksum = 0;  // The client verifies it before delivery.
  PayloadRef payload;
};

struct FlowData {
  std::optional<Status> status;
  std::vector<StoredFlow> flows;  // In no particular order; the client library sorts them.
  std::vector<FlowId> missing_flows;
};

struct ReportList {
  std::vector<CoflowReport> reports;
  std::optional<uint64_t> next_key;  // The first_key of the next page, if there is one.
};

// An Error ends any request.
using NodeReply = std::variant<Error, Done, StatusUpdate, FlowData, ReportList, GatherProgress,
                               ServiceCall, CallCancelled, AdmissionLimits, AccessList>;

}  // namespace coflow
