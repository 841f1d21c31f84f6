#include "core/node.h"

#include "base/error.h"
#include "core/gather/gather_layer.h"
#include "core/retention/receiver.h"
#include "core/retention/replicator.h"
#include "core/retention/sender.h"
#include "core/status/lead.h"
#include "core/status/witness.h"

namespace coflow {
namespace {

constexpr size_t kMaxReportCount = 10'000;

template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace

// As the roles' Environment, it diverts the replies to the replicator's requests.
struct Node::Impl final : Environment {
  Impl(NodeOptions options, Environment& driver_environment, Store& store, Policy& policy, Time now)
      : driver(driver_environment),
        context(std::move(options), *this, store, policy, now),
        transmitter(context, context.rtt),
        peers(context, transmitter,
              [this](HostId peer, bool has_restarted) { HandleIncarnation(peer, has_restarted); }),
        ports(context, transmitter, peers, policy),
        gathers(ports),
        lead(context, transmitter, peers),
        witness(context, transmitter),
        follower(context, transmitter, peers,
                 [this](CoflowKey key) { return lead.GetLateFlows(key); }),
        sender(context, ports, follower, std::bind_front(&Lead::PrepareOffer, &lead)),
        receiver(context, ports, follower,
                 [this](const CoflowSpec& spec) { replicator.HandleInboundCoflow(spec); }),
        replicator(
            context, peers,
            {.submit = [this](RequestHandle handle,
                              ClientRequest request) { Dispatch(handle, 0, std::move(request)); },
             .send = std::bind_front(&Sender::HandleSend, &sender),
             .backup = std::bind_front(&Sender::HandleBackup, &sender),
             .is_closed = std::bind_front(&Impl::IsClosed, this)}) {
    receiver.SetLocalRivalCallback([this](const OfferFrame& offer) {
      return HasOtherLocalAttempt(offer.key, offer.flow_id, offer.checksum);
    });
  }

  MutableBytes ReserveDatagram() override { return driver.ReserveDatagram(); }
  void CommitDatagram(const DatagramHeader& header, size_t size) override {
    driver.CommitDatagram(header, size);
  }
  void AdoptSourceAddress(HostId peer) override { driver.AdoptSourceAddress(peer); }
  void RefreshAddress(HostId peer) override { driver.RefreshAddress(peer); }
  void SendReply(RequestHandle handle, NodeReply reply) override {
    if (handle.client == Replicator::kClientId) {
      replicator.HandleReply(handle.request_id, std::move(reply));
    } else {
      driver.SendReply(handle, std::move(reply));
    }
  }
  void RecordOutcome(const OutcomeRecord& record) override { driver.RecordOutcome(record); }
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& read) override {
    driver.StartPayloadRead(read);
  }
  void LogWarning(std::string_view message) override { driver.LogWarning(message); }

  void Restore() {
    context.store.Replay([this](Group group, Bytes bytes, const PayloadRef& payload) {
      const CoflowKey key = group.key;
      Decoder decoder(bytes);
      DecodeTagged<Record>(
          decoder,
          Overloaded{[&](const InboundRecord& record) { receiver.Restore(key, record); },
                     [&](const FlowRecord& record) { receiver.Restore(key, record, payload); },
                     [&](const FlowBatchRecord& batch) { receiver.Restore(key, batch, payload); },
                     [&](const ReleaseRecord& record) { receiver.Restore(key, record); },
                     [&](const RemovalRecord& record) { receiver.Restore(key, record); },
                     [&](const TombstoneRecord& record) { receiver.Restore(key, record, payload); },
                     [&](const CopyRecord& record) {
                       sender.Restore(record, payload ? payload : MemoryPayload::Allocate(0));
                     },
                     [&](const LeadRecord& record) { lead.Restore(key, record, payload); },
                     [&](const FlowListRecord& /*record*/) { lead.RestoreFlowList(key, payload); },
                     [&](const WitnessRecord& record) { witness.Restore(key, record); }});
      if (!decoder.IsValid()) {
        LogWarning(fmt::format("the log record of {} bytes in group {:x}/{} does not decode",
                               bytes.size(), key, group.kind));
      }
    });
    lead.FinishRestore();
    receiver.FinishRestore();
  }

  // True if this host knows that the coflow has failed, or can no longer take a new attempt.
  bool IsClosed(const CoflowSpec& spec) {
    const bool is_expired = context.IsCurrentLead(spec) && context.now >= Time(Duration(spec.rank));
    if (is_expired && !spec.finish_late) return true;
    const CoflowKey key = ComputeKey(spec);
    const CoflowView* view = follower.Find(key);
    return lead.HasFailed(key) || (view != nullptr && view->GetOutcome().IsFailure(spec));
  }

  bool HasOtherLocalAttempt(CoflowKey key, FlowId flow_id, uint64_t checksum) {
    return replicator.HasOtherAttempt(key, flow_id, checksum) ||
           sender.HasOtherLocalAttempt(key, flow_id, checksum);
  }

  void HandleIncarnation(HostId peer, bool has_restarted) {
    if (has_restarted) {
      receiver.HandleRestart(peer);
      lead.HandleRestart(peer);
    }
    sender.HandleIncarnation(peer, has_restarted);
    follower.HandleIncarnation(peer);
  }

  void HandleFrames(const DatagramOrigin& origin, Bytes plaintext) {
    const HostId peer = origin.peer;
    const Overloaded handle_frame{
        [&](const PingFrame& frame) { peers.HandlePing(origin, frame); },
        [&](const PongFrame& frame) {
          peers.HandlePong(origin, frame);
          ports.HandlePong(frame);
        },
        [&](const OfferFrame& frame) { receiver.HandleOffer(peer, frame); },
        [&](const QueueProbeFrame& frame) { ports.HandleQueueProbe(peer, frame); },
        [&](const DataFrame& frame) {
          if (!gathers.HandleData(peer, frame)) receiver.HandleData(peer, frame);
        },
        [&](const GrantFrame& frame) {
          if (!gathers.HandleGrant(peer, frame)) sender.HandleGrant(peer, frame);
        },
        [&](const GatherFrame auto& frame) { gathers.HandleFrame(peer, frame); },
        [&](const ReceiptFrame& frame) { sender.HandleReceipt(peer, frame); },
        [&](const WithdrawFrame& frame) { receiver.HandleWithdraw(peer, frame); },
        [&](const DemoteFrame& frame) {
          if (frame.is_acknowledgement) {
            receiver.HandleDemoteAcknowledgement(peer, frame.key);
          } else {
            sender.HandleDemote(peer, frame);
          }
        },
        [&](const ReleaseCheckFrame& frame) {
          if (frame.is_released) {
            receiver.HandleReleaseProof(peer, frame);
          } else {
            sender.HandleReleaseCheck(peer, frame);
          }
        },
        [&](const ExpectFrame& frame) { receiver.HandleExpect(peer, frame); },
        [&](const ReportFrame& frame) { lead.HandleReport(peer, frame); },
        [&](const VerdictFrame& frame) { follower.HandleVerdict(peer, frame); },
        [&](const WitnessRequestFrame& frame) { witness.HandleRequest(peer, frame); },
        [&](const WitnessReplyFrame& frame) { lead.HandleWitnessReply(peer, frame); }};
    Decoder decoder(plaintext);
    while (decoder.GetRemainingSize() > 0) DecodeTagged<Frame>(decoder, handle_frame);
    context.metrics.malformed_datagrams += !decoder.IsValid();
  }

  Result<> Authorize(const CoflowSpec& spec, uint32_t uid) {
    if (uid != 0 && uid != spec.owner_uid) {
      return MakeError(ErrorCode::kPermissionDenied, "coflow {} belongs to uid {}, not to uid {}",
                       spec.id, spec.owner_uid, uid);
    }
    // Flows stay readable after their lead is removed from the cluster.
    if (!context.options.membership->Contains(spec.lead) &&
        follower.Find(ComputeKey(spec)) == nullptr) {
      return MakeError(ErrorCode::kInvalidArgument, "lead {} of coflow {} is not in the cluster",
                       spec.lead, spec.id);
    }
    if (context.IsCurrentLead(spec) &&
        Time(Duration(spec.rank)) > context.now + spec.timeout + 1s) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "rank {} of coflow {} is later than its timeout allows", spec.rank, spec.id);
    }
    return ValidateSpec(spec);
  }

  Result<> HandleSend(RequestHandle handle, SendRequest request) {
    if (request.receiver == kUnknownHost) request.receiver = request.spec.lead;
    if (!context.options.membership->Contains(request.receiver)) {
      return MakeError(ErrorCode::kInvalidArgument, "receiver {} of flow {} is not in the cluster",
                       request.receiver, request.flow_id);
    }
    if (request.payload->GetSize() > kMaxFlowBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "flow {} has {} bytes; the limit is {}",
                       request.flow_id, request.payload->GetSize(), kMaxFlowBytes);
    }
    if (request.receiver == context.options.host) {
      // A second copy of a refused attempt could be pulled back in place of the accepted one.
      const CoflowKey key = ComputeKey(request.spec);
      if (receiver.HasOtherAttempt(key, request) ||
          HasOtherLocalAttempt(key, request.flow_id, request.checksum)) {
        return tl::unexpected(MakeConflictError(request.spec, request.flow_id, request.receiver));
      }
      receiver.RemoveOtherAttempt(key, request);
      replicator.HandleSend(handle, std::move(request));
    } else {
      sender.HandleSend(handle, request);
    }
    return {};
  }

  Result<> HandleOpen(RequestHandle handle, OpenRequest request) {
    return lead.Open(request.spec, std::move(request.flows), receiver.GetRefusal()).map([&] {
      if (request.watch) {
        follower.HandleWatch(handle, request.spec);
      } else {
        SendReply(handle, Done{});
      }
    });
  }

  ReportList ListCoflows(uint32_t uid, std::optional<CoflowId> id) const {
    absl::btree_map<std::pair<CoflowId, CoflowKey>, CoflowReport> reports;
    const auto get_report = [&](const CoflowSpec& spec) -> CoflowReport* {
      if ((uid != 0 && uid != spec.owner_uid) || (id && *id != spec.id) ||
          spec.owner_uid == Replicator::kOwnerUid) {
        return nullptr;
      }
      const std::pair key(spec.id, ComputeKey(spec));
      if (reports.size() >= kMaxReportCount && !reports.contains(key)) return nullptr;
      return &reports.try_emplace(key, CoflowReport{.spec = spec}).first->second;
    };
    sender.Describe(get_report);
    receiver.Describe(get_report);
    lead.Describe(get_report);
    ReportList list;
    for (auto& [key, report] : reports) list.reports.push_back(std::move(report));
    return list;
  }

  void Dispatch(RequestHandle handle, uint32_t uid, ClientRequest request) {
    Result<> result = std::visit(
        [&](const auto& body) {
          if constexpr (requires { body.spec; }) return Authorize(body.spec, uid);
          return Result<>();
        },
        request);
    if (result) {
      std::visit(
          Overloaded{
              [&](OpenRequest& open) { result = HandleOpen(handle, std::move(open)); },
              [&](SendRequest& send) { result = HandleSend(handle, std::move(send)); },
              [&](WatchRequest& watch) { follower.HandleWatch(handle, watch.spec); },
              [&](ReadRequest& read) { receiver.HandleRead(handle, std::move(read)); },
              [&](ReleaseRequest& release) { receiver.HandleRelease(handle, std::move(release)); },
              [&](CancelRequest& cancel) { follower.HandleCancel(handle, cancel.spec); },
              [&](StatusRequest& status) { follower.HandleStatus(handle, status.spec); },
              [&](ListRequest& list) { SendReply(handle, ListCoflows(uid, list.id)); },
              [&](auto& other) { result = gathers.HandleRequest(handle, uid, std::move(other)); }},
          request);
    }
    if (!result) SendReply(handle, std::move(result.error()));
  }

  // Delivers this host's frames to itself and the changes of views, until none are left.
  bool DeliverLocally() {
    bool has_delivered = false;
    while (true) {
      while (transmitter.TakeLoopback(loopback_datagram)) {
        has_delivered = true;
        HandleFrames({context.options.host, context.options.boot_id}, loopback_datagram);
      }
      const std::vector<CoflowKey> keys = follower.TakeChangedKeys();
      if (keys.empty()) return has_delivered;
      has_delivered = true;
      for (const CoflowKey key : keys) {
        receiver.ApplyView(key);
        sender.ApplyView(key);
      }
    }
  }

  Time Poll() {
    if (const Time due_time = context.timers.GetNextTime(); due_time < context.now) {
      context.timer_lateness +=
          (std::min<Duration>(context.now - due_time, 5ms) - context.timer_lateness) / 16;
    }
    bool has_work = true;
    while (has_work) {
      // Completions come before timers, which would otherwise call a finished coflow late.
      context.RunDurableCallbacks();
      DeliverLocally();
      while (context.timers.FireNext(context.now)) {
      }
      DeliverLocally();
      follower.NotifyClients();
      receiver.Poll();
      ports.GetIngress().Poll();
      receiver.HandleProposals();
      transmitter.FlushPosted();
      ports.GetEgress().Poll();
      sender.HandleEvents();
      has_work = gathers.Poll();
      has_work |= replicator.Poll();
      has_work |= DeliverLocally();
      has_work |= context.RunDurableCallbacks() || receiver.HasAnswers() ||
                  context.timers.GetNextTime() <= context.now;
    }
    follower.NotifyClients();
    transmitter.FlushPosted();
    return context.timers.GetNextTime();
  }

  Environment& driver;
  Context context;
  Transmitter transmitter;
  Peers peers;
  Ports ports;
  GatherLayer gathers;
  Lead lead;
  Witness witness;
  Follower follower;
  Sender sender;
  Receiver receiver;
  Replicator replicator;
  std::vector<std::byte> loopback_datagram;
};

Node::Node(NodeOptions options, Environment& environment, Store& store, Policy& policy, Time now)
    : impl_(std::make_unique<Impl>(std::move(options), environment, store, policy, now)) {
  impl_->Restore();
}

Node::~Node() = default;

void Node::HandleDatagram(Time now, const DatagramOrigin& origin, Bytes plaintext) {
  Context& context = impl_->context;
  context.now = now;
  ++context.metrics.datagrams_received;
  if (origin.peer == context.options.host || !context.options.membership->Contains(origin.peer) ||
      origin.boot_id == 0) {
    ++context.metrics.malformed_datagrams;
    return;
  }
  impl_->ports.GetIngress().NoteDatagram(origin.peer, plaintext.size());
  if (impl_->peers.AcceptDatagram(origin, plaintext)) return impl_->HandleFrames(origin, plaintext);
  while (const auto held = impl_->peers.TakeAcceptedDatagram()) {
    impl_->HandleFrames(held->origin, held->plaintext);
  }
}

void Node::HandleRequest(Time now, RequestHandle handle, uint32_t uid, ClientRequest request) {
  impl_->context.now = now;
  impl_->Dispatch(handle, uid, std::move(request));
}

void Node::HandleDisconnect(ClientId client) {
  impl_->gathers.HandleDisconnect(client);
  impl_->follower.HandleDisconnect(client);
  impl_->sender.HandleDisconnect(client);
  impl_->receiver.HandleDisconnect(client);
}

Time Node::Poll(Time now) {
  impl_->context.now = now;
  return impl_->Poll();
}

void Node::NoteBusyTime(Duration time) { impl_->ports.GetCpuMeter().NoteBusyTime(time); }

void Node::SetMembership(Time now, std::shared_ptr<const Membership> membership) {
  impl_->context.now = now;
  impl_->context.options.membership = std::move(membership);
  impl_->peers.StartHandshakes();
}

void Node::SetDraining(bool is_draining) {
  impl_->context.is_draining = is_draining;
  impl_->gathers.SetDraining(is_draining);
}

void Node::PrepareShutdown(Time now) {
  impl_->context.now = now;
  impl_->sender.SpillAll();
  impl_->context.store.RequestSync();
}

NodeMetrics Node::GetMetrics() const {
  NodeMetrics metrics = impl_->context.metrics;
  impl_->gathers.FillGauges(metrics);
  metrics.lead_coflows = impl_->lead.GetCoflowCount();
  metrics.running_lead_coflows = impl_->lead.CountRunningCoflows();
  metrics.inbound_coflows = impl_->receiver.GetCoflowCount();
  metrics.outbound_coflows = impl_->sender.GetCoflowCount();
  impl_->ports.CollectMetrics(metrics);
  metrics.unreachable_peers = impl_->peers.GetRetryLimiter().CountUnreachablePeers();
  metrics.rtt_ns = impl_->context.rtt.GetSmoothed().count();
  metrics.sync_latency_ns = impl_->context.sync_latency.count();
  return metrics;
}

}  // namespace coflow
