#include "sim/trace_job.h"

#include "sim/timing_store.h"

namespace coflow {
namespace {

// The jobs of all users share one client on each host.
uint32_t SelectUid(const Trace& trace, const ClientRequest& request) {
  if (const auto* gather = std::get_if<GatherRequest>(&request)) {
    return kSimulatedUid + trace.GetCoflow(gather->id).user;
  }
  const CoflowSpec* spec = FindSpec(request);
  return spec != nullptr ? spec->owner_uid : kSimulatedUid;
}

}  // namespace

TraceJob::TraceJob(SimulatedCluster& cluster, const Trace& trace, const ReplayOptions& options,
                   EventSink& sink)
    : cluster_(cluster),
      trace_(trace),
      options_(options),
      sink_(sink),
      deadlines_(trace.coflows.size()),
      replay_(trace, options, *this, *this),
      poll_alarm_(cluster.GetQueue(), [this] { poll_alarm_.Set(replay_.Poll()); }) {
  const bool has_users = std::ranges::any_of(trace.coflows, &TraceCoflow::user);
  for (uint32_t host = 0; host < trace.host_count; ++host) {
    if (!options.local_hosts.empty() && !options.local_hosts[host]) continue;
    if (has_users) {
      cluster.GetHost(host).SetUidSelector(
          [&trace](const ClientRequest& request) { return SelectUid(trace, request); });
    }
    StartGatherJob(host);
  }
  SchedulePoll();
}

bool TraceJob::IsIdle() const {
  return replay_.IsIdle() &&
         std::ranges::all_of(gather_jobs_, [](const auto& entry) { return entry.second.IsIdle(); });
}

uint64_t TraceJob::CountHandlerCalls() const {
  uint64_t count = 0;
  for (const auto& [host, job] : gather_jobs_) count += job.GetCallCount();
  return count;
}

Duration TraceJob::SumWorkTime() const {
  Duration time{};
  for (const auto& [host, job] : gather_jobs_) time += job.GetWorkTime();
  return time;
}

void TraceJob::StartGatherJob(HostId host) {
  if (!options_.job.uses_gathers) return;
  gather_jobs_.emplace(std::piecewise_construct, std::tuple(host),
                       std::tie(cluster_, host, trace_, options_, sink_));
}

void TraceJob::HandleClientStop(HostId host) {
  for (auto [job, end] = gather_jobs_.equal_range(host); job != end; ++job) job->second.Stop();
  replay_.StopClient(host);
}

void TraceJob::HandleClientStart(HostId host) {
  StartGatherJob(host);
  replay_.StartClient(host);
  SchedulePoll();
}

Result<CoflowSpec> TraceJob::PrepareSpec(CoflowIndex coflow) {
  const TraceCoflow& entry = trace_.coflows[coflow];
  return CreateSpecAt(Time(entry.start), entry.lead, replay_.MakeOptions(coflow));
}

void TraceJob::HandleSpec(const CoflowSpec& spec) {
  const Time start(trace_.coflows[spec.id].start);
  replay_.HandleSpec(static_cast<CoflowIndex>(spec.id), spec, start);
  poll_alarm_.SetIfEarlier(start);
}

Result<CoflowSpec> TraceJob::CreateSpec(HostId host, const CoflowOptions& options) {
  return CreateSpecAt(GetTime(), host, options);
}

Result<CoflowSpec> TraceJob::CreateSpecAt(Time time, HostId host_id, const CoflowOptions& options) {
  const SimulatedHost& host = cluster_.GetHost(host_id);
  const Time local_time = host.ConvertToLocalTime(time);
  deadlines_.at(options.id) = host.ConvertToSimulatedTime(local_time + options.timeout);
  return host.CreateSpec(options, kSimulatedUid + trace_.coflows[options.id].user, local_time);
}

// Replay assumes that all hosts share its clock; here each has its own.
void TraceJob::Record(const Event& event) {
  Event translated = event;
  if (event.kind == EventKind::kOpen) {
    translated.value = deadlines_[event.coflow].time_since_epoch().count();
  }
  sink_.Record(translated);
}

ReplyHandler TraceJob::MakeUpdateHandler(const ReplayRequest& request) {
  return [this, request](NodeReply reply) {
    if (auto* update = std::get_if<StatusUpdate>(&reply)) {
      if (update->deadline) {
        update->deadline = cluster_.GetHost(request.host).ConvertToSimulatedTime(*update->deadline);
      }
      replay_.HandleUpdate(GetTime(), request.id, std::move(*update));
    } else {
      replay_.HandleUpdate(GetTime(), request.id, tl::unexpected(std::get<Error>(reply)));
    }
    SchedulePoll();
  };
}

ReplyHandler TraceJob::MakeResultHandler(const ReplayRequest& request) {
  return [this, request_id = request.id](NodeReply reply) {
    auto* error = std::get_if<Error>(&reply);
    replay_.HandleResult(GetTime(), request_id,
                         error != nullptr ? tl::unexpected(std::move(*error)) : Result<>());
    SchedulePoll();
  };
}

void TraceJob::Open(const ReplayRequest& request, const CoflowSpec& spec,
                    std::vector<ExpectedFlow> flows) {
  cluster_.GetHost(request.host)
      .Submit(OpenRequest{spec, std::move(flows), /*watch=*/true}, MakeUpdateHandler(request));
}

void TraceJob::Watch(const ReplayRequest& request, const CoflowSpec& spec) {
  cluster_.GetHost(request.host).Submit(WatchRequest{spec}, MakeUpdateHandler(request));
}

void TraceJob::Send(const ReplayRequest& request, const CoflowSpec& spec, FlowId flow_id,
                    HostId receiver, FlowContent content) {
  cluster_.GetHost(request.host)
      .Submit(MakeSendRequest(spec, flow_id, content, receiver), MakeResultHandler(request));
}

void TraceJob::Release(const ReplayRequest& request, const CoflowSpec& spec) {
  cluster_.GetHost(request.host).Submit(ReleaseRequest{spec}, MakeResultHandler(request));
}

void TraceJob::Read(const ReplayRequest& request, const CoflowSpec& spec) {
  cluster_.GetHost(request.host).Submit(ReadRequest{spec}, [this, request](NodeReply reply) {
    if (auto* data = std::get_if<FlowData>(&reply)) {
      replay_.HandleRead(GetTime(), request.id, VerifyFlows(request, std::move(*data)));
    } else {
      replay_.HandleRead(GetTime(), request.id, tl::unexpected(std::get<Error>(reply)));
    }
    SchedulePoll();
  });
}

// A timing store keeps only a blob's checksum. It counts as the expected content if that matches
// the checksum of the trace's bytes; otherwise the payload stays unreadable, and so wrong.
ReadSummary TraceJob::VerifyFlows(const ReplayRequest& request, FlowData data) const {
  const std::span<const TraceFlow> flows = trace_.GetFlows(request.coflow);
  for (StoredFlow& flow : data.flows) {
    const auto* digest = dynamic_cast<const DigestPayload*>(flow.payload.get());
    if (digest == nullptr || flow.id >= flows.size()) continue;
    const auto content =
        FlowContent::Select(options_.seed, request.coflow, flow.id, flows[flow.id].bytes);
    if (digest->GetSize() == content.size && digest->GetChecksum() == content.ComputeChecksum()) {
      flow.payload = content.MakePayload();
    }
  }
  return VerifyRead(trace_, options_.seed, request.coflow, request.host, data);
}

}  // namespace coflow
