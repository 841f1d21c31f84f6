#include "sim/host.h"

#include "base/check.h"
#include "base/share.h"
#include "core/services.h"
#include "sim/timing_store.h"
#include "store/directory_id.h"
#include "wire/frame_codec.h"
#include "wire/join_messages.h"
#include "wire/key.h"

namespace coflow {
namespace {

constexpr Duration kMinInitialClock = std::chrono::seconds(1);
constexpr Duration kMaxInitialClock = std::chrono::hours(24);

// As in the daemon, timers run after this many datagrams.
constexpr size_t kMaxBatchSize = 512;
constexpr uint64_t kContestedIdCount = 3;

uint64_t GetWireBytes(const SimulatedDatagram& datagram) {
  return datagram.size + kEnvelopeBytes + kFramingBytes;
}

void RemoveGatherProposals(SimulatedDatagram& datagram) {
  std::vector<std::byte> plaintext;
  for (Bytes rest = datagram.GetPlaintext(); !rest.empty();) {
    std::vector<std::byte> part;
    DecodeFrames(TakePart(rest).value_or(Bytes()), [&](const auto& frame) {
      if constexpr (!std::is_same_v<decltype(frame), const GatherProposalFrame&>) {
        EncodeFrame(part, frame);
      }
    });
    if (!rest.empty()) {
      plaintext.resize(plaintext.size() + kPartHeaderBytes);
      WritePartHeader(part.size(), &plaintext[plaintext.size() - kPartHeaderBytes]);
    }
    plaintext.insert(plaintext.end(), part.begin(), part.end());
  }
  CopyBytes(plaintext, datagram.buffer.data());
  datagram.size = static_cast<uint32_t>(plaintext.size());
}

// A clock's skew, as a share of the maximum, and its first reading.
std::pair<double, Time> DrawClock(uint64_t clock_id) {
  Sampler sampler(clock_id);
  const double skew_share = sampler.DrawUniform(-1, 1);
  // Log-uniform, so that a reboot often moves the clock backward.
  const double initial = sampler.DrawLogUniform(kMinInitialClock.count(), kMaxInitialClock.count());
  return {skew_share, Time(Duration(static_cast<int64_t>(initial)))};
}

}  // namespace

SimulatedHost::SimulatedHost(HostId id, const SimulatedClusterOptions& options, EventQueue& queue,
                             Fabric& fabric)
    : id_(id),
      options_(options),
      queue_(queue),
      fabric_(fabric),
      wake_alarm_(queue, [this] { RunDaemon(); }),
      node_alarm_(queue, [this] { RunDaemon(); }),
      disk_(queue, options.disk, [this] { Wake(); }),
      client_alarm_(queue, [this] { RunClient(); }) {
  const bool is_slow = id >= options.first_slow_host && id <= options.last_slow_host;
  if (options.slow_cpu_factor > 0) {
    cpu_factor_ = is_slow ? options.slow_cpu_factor : 1;
  } else {
    cpu_factor_ = is_slow ? 1 : 0;
  }
  fabric.Attach(id, *this);
  ResetClock();
}

uint64_t SimulatedHost::DrawRandom() { return HashValues(options_.seed, id_, ++random_counter_); }

Time SimulatedHost::ComputeFirstClockTime(uint64_t seed, HostId host) {
  return DrawClock(HashValues(seed, host, 1) | 1).second;  // Its first DrawRandom.
}

void SimulatedHost::ResetClock() {
  clock_id_ = DrawRandom() | 1;
  const auto [skew_share, initial_time] = DrawClock(clock_id_);
  clock_skew_ = skew_share * options_.max_clock_skew;
  clock_offset_ += initial_time - GetLocalTime();
}

Time SimulatedHost::ConvertToLocalTime(Time simulated_time) const {
  const auto drift = static_cast<double>(simulated_time.time_since_epoch().count()) * clock_skew_;
  return simulated_time + clock_offset_ + Duration(static_cast<int64_t>(drift));
}

Time SimulatedHost::ConvertToSimulatedTime(Time local_time) const {
  if (local_time == kNever) return kNever;
  Time time = local_time - clock_offset_;
  if (clock_skew_ == 0) return time;
  const auto elapsed = static_cast<double>(time.time_since_epoch().count());
  time -= Duration(static_cast<int64_t>(elapsed * clock_skew_ / (1 + clock_skew_)) + 2);
  while (ConvertToLocalTime(time) < local_time) time += Duration(1);
  return time;
}

Result<CoflowSpec> SimulatedHost::CreateSpec(const CoflowOptions& options) const {
  return CreateSpec(options, uid_, GetLocalTime());
}

Result<CoflowSpec> SimulatedHost::CreateSpec(const CoflowOptions& options, uint32_t uid,
                                             Time local_time) const {
  Result<CoflowSpec> spec = BuildSpec(options, {id_, boot_id_, uid}, local_time);
  if (const auto gate = admission_gates_.find(uid); spec && gate != admission_gates_.end()) {
    spec->is_shed = gate->second.ShouldShed(*spec, options.flows, local_time);
  }
  return spec;
}

void SimulatedHost::Stop(uint64_t request_id) {
  session_->Stop(GetLocalTime(), request_id);
  client_alarm_.Set(queue_.GetTime());
}

uint64_t SimulatedHost::Submit(ClientRequest request, ReplyHandler handler) {
  const uint64_t request_id =
      session_->Submit(GetLocalTime(), std::move(request), std::move(handler));
  client_alarm_.SetIfEarlier(session_->HasDeliveries()
                                 ? queue_.GetTime()
                                 : ConvertToSimulatedTime(session_->GetNextTimeout()));
  return request_id;
}

std::shared_ptr<const ReplyLog> SimulatedHost::Submit(ClientRequest request) {
  auto log = std::make_shared<ReplyLog>();
  const std::optional watched_spec =
      IsWatch(request) ? std::optional(*FindSpec(request)) : std::nullopt;
  Submit(std::move(request), [this, log, watched_spec](NodeReply reply) {
    const auto* update = std::get_if<StatusUpdate>(&reply);
    log->is_finished = !watched_spec || update == nullptr || IsFinalUpdate(*watched_spec, *update);
    log->replies.push_back(std::move(reply));
    log->times.push_back(queue_.GetTime());
  });
  return log;
}

void SimulatedHost::StopClient() {
  if (!session_) return;
  session_.reset();
  registration_locks_.clear();
  admission_gates_.clear();
  if (node_) {
    pending_requests_.push_back({.handle = {client_id_, 0}});
    Wake();
  }
  ++client_id_;
}

void SimulatedHost::StartClient() {
  if (session_) return;
  session_ = std::make_unique<ClientSession>(SessionOptions{.host = id_},
                                             static_cast<SessionTransport&>(*this));
  ConnectClient();
}

void SimulatedHost::ConnectClient() {
  if (!session_) return;
  if (const Duration delay = std::exchange(connection_delay_, {}); delay > Duration::zero()) {
    queue_.Schedule(queue_.GetTime() + delay, [this, boot_id = boot_id_, client_id = client_id_] {
      if (boot_id == boot_id_ && client_id == client_id_) ConnectClient();
    });
    return;
  }
  session_->SetHost(node_id_);
  session_->SetDaemonBootId(boot_id_);
  if (node_) session_->HandleConnect(GetLocalTime());
}

void SimulatedHost::SetRegistrationLocks(const RegistrationLocks& locks) {
  registration_locks_ = locks;
  if (node_ && awaits_renewals_) Wake();
}

void SimulatedHost::CheckRenewals() {
  PendingRenewals renewals = PendingRenewals::kNone;
  for (const auto& [kind, boot_id] : registration_locks_) {
    if (boot_id != boot_id_) renewals = std::max(renewals, kind);
  }
  awaits_renewals_ = renewals != PendingRenewals::kNone;
  has_only_messages_ = false;
  node_->SetPendingRenewals(GetLocalTime(), renewals);
}

void SimulatedHost::StartPayloadRead(const std::shared_ptr<PayloadRead>& read) {
  read->Execute();
  if (remaining_stall_count_ == 0) return read->Complete();
  --remaining_stall_count_;
  stalled_reads_.push_back(read);
}

void SimulatedHost::ResumePayloadReads() {
  remaining_stall_count_ = 0;
  for (const std::shared_ptr<PayloadRead>& read : std::exchange(stalled_reads_, {}))
    read->Complete();
  Wake();
}

void SimulatedHost::Kill() {
  if (!node_) return;
  stalled_reads_.clear();
  earlier_counters_ = GetMetrics();
  node_.reset();
  // The process dies at a random point of the I/O in progress.
  if (store_kind_ == StoreKind::kDisk) {
    file_system_->FailAfterOperations(DrawRandom() % 6);
    disk_.RunCurrentWork();
    file_system_->FailAfterOperations(MemoryFileSystem::kUnlimited);
  }
  store_.reset();
  disk_.Reset();
  is_paused_ = false;
  for (SimulatedDatagram* datagram : socket_buffer_) fabric_.Free(datagram);
  socket_buffer_.clear();
  socket_buffer_bytes_ = 0;
  pending_requests_.clear();
  if (session_) {
    session_->HandleDisconnect(GetLocalTime());
    client_alarm_.Set(queue_.GetTime());
  }
}

void SimulatedHost::LosePower() {
  Kill();
  StopClient();
  const auto old_disk = disk_observer_ != nullptr ? file_system_->TakeSnapshot() : nullptr;
  file_system_->LosePower(DrawRandom());
  if (disk_observer_ != nullptr) disk_observer_->HandlePowerLoss(id_, old_disk);
  ResetClock();
  is_powered_off_ = true;
}

Result<> SimulatedHost::Start() {
  if (node_) return {};
  if (options_.joiner_count > 0) addresses_.emplace(IsJoiner() ? 0 : membership_->link_mbps.size());
  if (!IsJoiner()) return StartNode();
  Join();
  return {};
}

void SimulatedHost::Join() {
  node_id_ = DrawRandom() % 2 == 0 ? kFirstJoinerId + DrawRandom() % kContestedIdCount
                                   : ComputeJoinerId(FormatMachineAddress(id_), 0);
  COFLOW_CHECK(StartNode());
  const auto first_seed = static_cast<HostId>(DrawRandom() % 2);
  for (const HostId seed : {first_seed, static_cast<HostId>(1 - first_seed)}) {
    SetPeerAddress(seed, FormatMachineAddress(seed));
    node_->HandleSeed(GetLocalTime(), seed);
  }
}

// As NodeRuntime::TakeAnotherId.
void SimulatedHost::ReportIdConflict(std::string_view /*address*/) {
  ++id_conflict_count_;
  queue_.Schedule(queue_.GetTime(), [this, boot_id = boot_id_] {
    if (!node_ || boot_id_ != boot_id) return;
    const std::vector<HostId> contacts = node_->ListContacts();
    node_id_ = *node_->OfferId(GetLocalTime(), FormatMachineAddress(id_), DrawRandom());
    const bool was_paused = is_paused_;
    AnnounceRestart();
    Kill();
    COFLOW_CHECK(StartNode());
    is_paused_ = was_paused;
    for (const HostId contact : contacts) node_->HandleSeed(GetLocalTime(), contact);
  });
}

Result<> SimulatedHost::StartNode() {
  NodeOptions node_options = options_.node;
  node_options.host = node_id_;
  node_options.membership = IsJoiner() ? std::make_shared<Membership>() : membership_;
  if (IsJoiner()) node_options.joiner_link_mbps = options_.fabric.link_mbps;
  if (addresses_) {
    node_options.identity.address = FormatMachineAddress(id_);
    if (id_ < options_.labels.size()) node_options.identity.labels = options_.labels[id_];
  }
  node_options.boot_id = DrawRandom() | 1;
  node_options.clock_id = clock_id_;
  node_options.start_unix_seconds = queue_.GetTime().time_since_epoch() / std::chrono::seconds(1);
  if (boot_id_ == 0 && !addresses_) {
    node_options.get_verified_boot_id = [seed = options_.seed,
                                         stream = options_.random_stream](HostId host) {
      return HashValues(seed, host, 2 + (stream << 32)) | 1;  // In stream 0, its second DrawRandom.
    };
    node_options.get_verified_directory_id = [get_boot_id =
                                                  node_options.get_verified_boot_id](HostId host) {
      return HashValues(get_boot_id(host), host) | 1;  // As new_directory_id below.
    };
    node_options.boot_id = node_options.get_verified_boot_id(id_);
  }
  const DirectoryId new_directory_id = HashValues(node_options.boot_id, id_) | 1;
  if (store_kind_ == StoreKind::kTiming) {
    node_options.directory_id = new_directory_id;
    store_ = std::make_unique<TimingStore>(disk_);
  } else if (store_kind_ == StoreKind::kDisk) {
    StoreOptions store_options = options_.store;
    store_options.seed = node_options.boot_id;
    store_options.new_directory_id = new_directory_id;
    auto store = OpenStore(file_system_, disk_, store_options);
    if (!store) {
      disk_.Reset();
      return tl::unexpected(store.error());
    }
    node_options.directory_id = (*store)->GetDirectoryId();
    store_ = std::move(*store);
  }
  directory_id_ = node_options.directory_id;
  boot_id_ = node_options.boot_id;
  node_ = std::make_unique<Node>(std::move(node_options), static_cast<Environment&>(*this),
                                 store_.get(), *policy_, GetLocalTime());
  CheckRenewals();
  if (std::exchange(is_powered_off_, false)) StartClient();
  ConnectClient();
  Wake();
  if (disk_observer_ != nullptr) disk_observer_->HandleStart(id_);
  return {};
}

void SimulatedHost::RestoreDisk(const MemoryFileSystem::Snapshot& snapshot, RestoreKind kind) {
  using enum RestoreKind;
  const MemoryFileSystem::Snapshot old_disk = file_system_->TakeSnapshot();
  if (kind == kFiles) {
    file_system_->RestoreFiles(snapshot);
  } else if (kind == kOverwrittenFiles) {
    file_system_->OverwriteFiles(snapshot);
  } else {
    file_system_->Restore(snapshot);
  }
  if (kind == kDeclaredBlocks)
    COFLOW_CHECK(file_system_->Remove(kDirectoryIdFileName) && file_system_->SyncDirectory());
  if (disk_observer_ == nullptr) return;
  const bool keeps_id =
      kind == kUndeclaredBlocks ||
      (kind == kOverwrittenFiles && LoadDirectoryId(*file_system_).value().has_value());
  disk_observer_->HandleDiskReplacement(id_, old_disk, keeps_id);
}

void SimulatedHost::WipeDisk() {
  RestoreDisk(MemoryFileSystem().TakeSnapshot(), RestoreKind::kFiles);
}

void SimulatedHost::SetMembership(std::shared_ptr<const Membership> membership) {
  membership_ = std::move(membership);
  if (!node_) return;
  node_->SetMembership(GetLocalTime(), membership_);
  Wake();
}

void SimulatedHost::SwapMachine() {
  if (!other_machine_) other_machine_ = std::make_unique<Machine>();
  StopClient();
  std::swap(boot_id_, other_machine_->boot_id);
  std::swap(directory_id_, other_machine_->directory_id);
  std::swap(next_sequences_, other_machine_->next_sequences);
  std::swap(file_system_, other_machine_->file_system);
  std::swap(store_, other_machine_->store);
  std::swap(node_, other_machine_->node);
  StartClient();
  Wake();
}

void SimulatedHost::Resume() {
  is_paused_ = false;
  Wake();
}

void SimulatedHost::SetDraining(bool is_draining) {
  if (!node_) return;
  has_drained_ |= is_draining;
  node_->SetDraining(is_draining);
  Wake();
}

void SimulatedHost::PruneOrphans() {
  while (node_) {
    const std::vector<OrphanReport> orphans = node_->ListOrphans(GetLocalTime(), std::nullopt);
    if (orphans.empty()) return;
    const OrphanReport& first = orphans.front();
    LogWarning(fmt::format("the operator prunes coflow {} of receiver {}: {}", first.spec.id,
                           first.id.receiver, GetName(first.cause)));
    COFLOW_CHECK(node_->PruneOrphans(GetLocalTime(), first.id.key, first.id.receiver));
    Wake();
  }
}

void SimulatedHost::ConfirmPeers() {
  if (!node_) return;
  node_->ConfirmPeers(GetLocalTime());
  Wake();
}

void SimulatedHost::Wake() {
  has_only_messages_ = false;
  ScheduleIteration();
}

NodeMetrics SimulatedHost::GetMetrics() const {
  NodeMetrics metrics = node_ ? node_->GetMetrics() : NodeMetrics{};
#define COFLOW_ADD_COUNTER(name, help) metrics.name += earlier_counters_.name;
  COFLOW_NODE_COUNTERS(COFLOW_ADD_COUNTER)
#undef COFLOW_ADD_COUNTER
  return metrics;
}

const DiskStore* SimulatedHost::GetDiskStore() const {
  return dynamic_cast<const DiskStore*>(store_.get());
}

void SimulatedHost::SkipStolenPeriod() {
  const int64_t period = queue_.GetTime().time_since_epoch() / options_.steal_period;
  const HostId vm_index = id_ / options_.hosts_per_vm;
  const double share = options_.max_steal_share *
                       std::pow(ConvertHashToShare(HashValues(vm_index, options_.seed, ~0)), 3);
  if (ConvertHashToShare(HashValues(vm_index, options_.seed, period)) >= share) return;
  next_poll_time_ = std::max(next_poll_time_, Time((period + 1) * options_.steal_period));
}

void SimulatedHost::DelayWakeUp() {
  constexpr Duration kHaltDelay = std::chrono::microseconds(200);
  const Time now = queue_.GetTime();
  if (now <= next_poll_time_ + kHaltDelay) return;
  const double vm_share =
      ConvertHashToShare(HashValues(id_ / options_.hosts_per_vm, options_.seed, ~0));
  const double sample =
      ConvertHashToShare(HashValues(id_, options_.seed, now.time_since_epoch().count()));
  next_poll_time_ =
      now + Scale(options_.max_wake_up_delay, -std::pow(vm_share, 6) * std::log1p(-sample));
}

bool SimulatedHost::ChargeCpuTime(const SimulatedDatagram& datagram) {
  const Duration cost(static_cast<int64_t>(
      cpu_factor_ * (options_.datagram_cpu_time.count() + options_.byte_cpu_ns * datagram.size)));
  if (cost == Duration::zero()) return false;
  cpu_time_ += cost;
  cpu_free_time_ = std::max(cpu_free_time_, queue_.GetTime()) + cost;
  next_poll_time_ = std::max(next_poll_time_, cpu_free_time_);
  return true;
}

void SimulatedHost::RunDaemon() {
  if (!node_ || is_paused_) return;
  if (options_.max_steal_share > 0) SkipStolenPeriod();
  if (options_.max_wake_up_delay > Duration::zero()) DelayWakeUp();
  if (queue_.GetTime() < next_poll_time_) return ScheduleIteration();
  wake_alarm_.Set(kNever);
  next_poll_time_ = queue_.GetTime() + std::max(options_.poll_interval, Duration(1));
  const Time now = GetLocalTime();
  const Duration earlier_cpu_time = cpu_time_;
  if (awaits_renewals_) CheckRenewals();
  disk_.RunCompletions();
  for (PendingRequest& pending : pending_requests_) {
    if (pending.request) {
      node_->HandleRequest(now, pending.handle, pending.uid, std::move(*pending.request));
    } else {
      node_->HandleDisconnect(pending.handle.client);
    }
  }
  pending_requests_.clear();
  const auto batch_end = socket_buffer_.begin() + std::min(socket_buffer_.size(), kMaxBatchSize);
  for (SimulatedDatagram* datagram : std::span(socket_buffer_.begin(), batch_end)) {
    ChargeCpuTime(*datagram);
    socket_buffer_bytes_ -= GetWireBytes(*datagram);
    if (options_.on_stamp)
      stamp_decoder_.DecodeReceived(queue_.GetTime(), ConvertQueueToDscp(datagram->queue),
                                    datagram->GetPlaintext());
    node_->NoteSocketDelay(now, queue_.GetTime() - datagram->arrival_time);
    if (addresses_) addresses_->SetSource(datagram->source);
    DeliverDatagram(now, *datagram);
    fabric_.Free(datagram);
  }
  socket_buffer_.erase(socket_buffer_.begin(), batch_end);
  if (!socket_buffer_.empty()) ScheduleIteration();
  const Time timeout =
      std::exchange(has_only_messages_, true) ? node_->PollAfterMessages(now) : node_->Poll(now);
  node_alarm_.Set(ConvertToSimulatedTime(std::max(now, timeout)));
  node_->NoteBusyTime(cpu_time_ - earlier_cpu_time);
  if (std::exchange(has_new_replies_, false)) RunClient();
}

void SimulatedHost::RunClient() {
  if (!session_) return;
  session_->Poll(GetLocalTime());
  session_->RunHandlers();
  client_alarm_.Set(ConvertToSimulatedTime(session_->GetNextTimeout()));
}

void SimulatedHost::Receive(SimulatedDatagram* datagram) {
  // The envelope refuses a datagram that was sealed for another id.
  if (addresses_ && datagram->destination_id != node_id_) return fabric_.Free(datagram);
  if (!node_ ||
      socket_buffer_bytes_ + GetWireBytes(*datagram) > options_.node.socket_buffer_bytes) {
    fabric_.GetCounters().socket_drops += node_ && !is_paused_;
    fabric_.Free(datagram);
    return;
  }
  datagram->arrival_time = queue_.GetTime();
  socket_buffer_.push_back(datagram);
  socket_buffer_bytes_ += GetWireBytes(*datagram);
  RunDaemon();
}

MutableBytes SimulatedHost::ReserveDatagram() {
  if (reserved_datagram_ == nullptr) reserved_datagram_ = fabric_.Allocate();
  return reserved_datagram_->buffer;
}

void SimulatedHost::CommitDatagram(const DatagramHeader& header, size_t size) {
  const std::optional<size_t> destination =
      addresses_ ? addresses_->FindDestination(header) : header.peer;
  if (!destination) return;
  SimulatedDatagram* datagram = std::exchange(reserved_datagram_, nullptr);
  datagram->source = id_;
  datagram->destination = static_cast<HostId>(*destination);
  datagram->source_id = node_id_;
  datagram->destination_id = header.peer;
  datagram->boot_id = boot_id_;
  datagram->sequence = TakeSequence(header.peer);
  datagram->queue = header.queue;
  datagram->has_payload = header.has_payload;
  datagram->port_index = header.port_index;
  datagram->may_be_segmented = header.may_be_segmented;
  datagram->size = static_cast<uint32_t>(size);
  if (options_.drops_gather_proposals) RemoveGatherProposals(*datagram);
  if (disk_observer_ != nullptr) ReportConfirmations(*datagram);
  if (options_.on_stamp) {
    stamp_decoder_.DecodeSent(queue_.GetTime(), header.peer, header.queue,
                              datagram->GetPlaintext());
  }
  if (ChargeCpuTime(*datagram)) {
    queue_.Schedule(cpu_free_time_, [this, datagram] { fabric_.Send(datagram); });
  } else {
    fabric_.Send(datagram);
  }
}

void SimulatedHost::ReportConfirmations(const SimulatedDatagram& datagram) {
  DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& frame) {
    if constexpr (std::is_same_v<Message, CopyResultFrame>) {
      if (frame.result != CopyResult::kStored || !frame.receiver) return;
      disk_observer_->HandleConfirmation(
          id_, {frame.key, *frame.receiver, frame.attempt.flow_id, frame.attempt.checksum});
    }
  });
}

std::vector<HandedOverCopy> SimulatedHost::ListHandovers(const SimulatedDatagram& datagram) {
  std::vector<HandedOverCopy> handovers;
  DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& frame) {
    if constexpr (std::is_same_v<Message, CopyHandoverFrame>) {
      const CopyId id{frame.key, datagram.source, frame.attempt.flow_id, frame.attempt.checksum};
      if (frame.is_ack && frame.has_evidence && (frame.is_surplus_query || has_drained_) &&
          node_->HasCopy(id)) {
        handovers.push_back({id, frame.is_surplus_query, ConvertToSimulatedTime(frame.time)});
      }
    }
  });
  return handovers;
}

void SimulatedHost::DeliverDatagram(Time now, const SimulatedDatagram& datagram) {
  std::vector<HandedOverCopy> handovers;
  if (disk_observer_ != nullptr) handovers = ListHandovers(datagram);
  const HostId source_id = addresses_ ? datagram.source_id : datagram.source;
  node_->HandleDatagram(now, {source_id, datagram.boot_id, datagram.sequence},
                        datagram.GetPlaintext());
  std::erase_if(handovers,
                [&](const HandedOverCopy& handover) { return node_->HasCopy(handover.id); });
  if (!handovers.empty()) disk_observer_->HandleHandovers(id_, handovers);
}

void SimulatedHost::SendReply(RequestHandle handle, NodeReply reply) {
  if (!session_ || handle.client != client_id_) return;
  if (auto* limits = std::get_if<AdmissionLimits>(&reply)) {
    AdmissionGate& gate = admission_gates_[limits->owner_uid];
    return gate.SetLimits(std::move(*limits));
  }
  session_->HandleReply(GetLocalTime(), handle.request_id, std::move(reply));
  has_new_replies_ = true;
}

void SimulatedHost::LogWarning(std::string_view message) {
  if (options_.on_warning) options_.on_warning(queue_.GetTime(), id_, message);
}

void SimulatedHost::SendRequest(uint64_t request_id, const ClientRequest& request) {
  const auto* release = std::get_if<ReleaseRequest>(&request);
  if (release != nullptr && disk_observer_ != nullptr)
    disk_observer_->HandleRelease(id_, ComputeKey(release->spec));
  pending_requests_.push_back(
      {{client_id_, request_id}, select_uid_ ? select_uid_(request) : uid_, request});
  ScheduleIteration();
}

}  // namespace coflow
