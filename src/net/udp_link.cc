#include "net/udp_link.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/signal_mask.h"

namespace coflow {
namespace {

// In one iteration of the event loop. Timers, the log and the clients advance once in each, so
// under overload they must get their turn before more is accepted.
constexpr size_t kMaxReceiveDatagramCount = 256;
// Bounds the reads of unauthenticated datagrams, which no handler counts.
constexpr int kMaxReceiveCallCount = 16;
// The handling of one system call's datagrams cannot be interrupted.
constexpr Duration kMaxBatchTime = std::chrono::microseconds(300);
// The index of the query socket in ListDescriptors.
constexpr uint64_t kQueryTokenOffset = 1;

}  // namespace

UdpLink::UdpLink(LinkOptions options, std::unique_ptr<UdpSocket> socket, const cpu_set_t& cpus)
    : socket_(std::move(socket)),
      max_datagram_bytes_(options.mtu - kIpUdpBytes),
      io_thread_count_(options.io_thread_count),
      dscp_map_(options.dscp_map.values),
      batch_(max_datagram_bytes_),
      sender_(*socket_, options.host, options.boot_id,
              *options.peers.keyring.FindKey(options.peers.keyring.active_id)),
      receiver_(*socket_, socket_->GetDescriptor(), /*merges_replies=*/!options.shaping),
      cpus_(cpus) {
  receiver_.SetPeerPrefetcher(std::move(options.prefetch_peer));
  SetReceiverConfig({.host = options.host});
  SetPeers(std::move(options.peers));
}

UdpLink::~UdpLink() {
  threads_.reset();
  if (event_descriptor_ >= 0) close(event_descriptor_);
}

Result<> UdpLink::Attach(int epoll_descriptor, uint64_t first_token) {
  epoll_descriptor_ = epoll_descriptor;
  first_token_ = first_token;
  event_descriptor_ = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  for (uint64_t token = first_token; const int descriptor : ListDescriptors()) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = token++}};
    if (event_descriptor_ < 0 ||
        epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) != 0) {
      return MakeError(ErrorCode::kUnavailable, "cannot add the link to epoll descriptor {}: {}",
                       epoll_descriptor, std::strerror(errno));
    }
  }
  return {};
}

bool UdpLink::HasOwnEvent(std::span<const epoll_event> events) const {
  return std::ranges::any_of(events, [this](const epoll_event& event) {
    return event.data.u64 - first_token_ < kTokenCount;
  });
}

void UdpLink::ListHotState(CacheLineList& list) const {
  list.AddRange(this, reinterpret_cast<uintptr_t>(&sender_) - reinterpret_cast<uintptr_t>(this));
  list.AddObjects(threads_);
  socket_->ListHotState(list);
  batch_.ListHotState(list);
  receiver_.ListHotState(list);
  if (!is_send_offloaded_) sender_.ListHotState(list);
}

void UdpLink::PrefetchPeer(HostId peer) const {
  if (peer >= addresses_.size()) return;
  PrefetchObject(addresses_[peer]);
  if (!is_send_offloaded_) sender_.PrefetchPeer(peer);
}

void UdpLink::SetSocketWatched(bool is_watched) {
  if (std::exchange(is_socket_watched_, is_watched) == is_watched) return;
  epoll_event event{.events = is_watched ? uint32_t{EPOLLIN} : 0, .data = {.u64 = first_token_}};
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_MOD, socket_->GetDescriptor(), &event);
}

LinkLoad UdpLink::MeasureLoad(Time now) {
  if (!is_partitioned_) return LinkLoad::kLight;
  return partitioned_saturation_.IsSaturated(now) ? LinkLoad::kSaturated : LinkLoad::kPartitioned;
}

Duration UdpLink::TakeExcessBusyTime(Duration loop_time) {
  return is_partitioned_ ? threads_->TakeExcessBusyTime(loop_time) : Duration::zero();
}

bool UdpLink::IsBulk(const LoadMeter& load, Time now) const {
  return load.HasLargeMessages() && now >= merged_reply_time_ + LoadMeter::kHoldTime;
}

bool UdpLink::StartThreads() {
  if (threads_ || io_thread_count_ == 0) return threads_ != nullptr;
  threads_ = std::make_unique<IoThreads>(*socket_, sender_, max_datagram_bytes_, event_descriptor_,
                                         receiver_config_);
  const Result<> started = threads_->Start(io_thread_count_, cpus_);
  if (started) return true;
  threads_.reset();
  io_thread_count_ = 0;
  socket_->LogWarning(fmt::format("cannot start the I/O threads ({}); continuing without them",
                                  started.error().message));
  return false;
}

void UdpLink::SetPartitioned(bool is_partitioned) {
  if (!socket_->SetPartitioned(is_partitioned)) return;
  is_partitioned_ = has_unpartitioned_backlog_ = is_partitioned;
  undrained_count_ = 0;
  // Datagrams can arrive between the check that the threads are idle and the change.
  if (!is_partitioned) threads_->DrainPartitions();
}

// A thread takes less from the event loop, and adds more to the total, when the load is a bulk
// flow. That also comes in bursts, while the receiver's disk sets its rate.
bool UdpLink::NeedsThread(const LoadMeter& load, Time now) {
  if (!load.IsBusy(now)) return false;
  if (IsBulk(load, now)) return sustained_saturation_.IsSaturated(now);
  return saturation_.IsSaturated(now);
}

bool UdpLink::HasQuerySocketEvent(std::span<const epoll_event> events) const {
  return std::ranges::any_of(events, [this](const epoll_event& event) {
    return event.data.u64 == first_token_ + kQueryTokenOffset;
  });
}

void UdpLink::Dispatch(const ReceivedDatagram& datagram, Handler handler) {
  source_address_ = datagram.source;
  if (datagram.verified_reply != nullptr) {
    ++merged_reply_count_;
    merged_reply_time_ = datagram.arrival;
  }
  handler(datagram);
}

bool UdpLink::ReceiveInline(Time end_time, bool reads_query_socket, Handler handler) {
  const size_t max_count = undrained_count_ + kMaxReceiveDatagramCount;
  const auto count_and_handle = [&](const ReceivedDatagram& datagram) {
    ++undrained_count_;
    handler(datagram);
  };
  Time now = Clock::now();
  bool is_drained = false;
  for (int call = 0; call < kMaxReceiveCallCount && undrained_count_ < max_count; ++call) {
    reads_query_socket = reads_query_socket && !receiver_.ReadQuerySocket(max_message_count_);
    is_drained =
        receiver_.ReceiveBatch(max_message_count_, count_and_handle) && !reads_query_socket;
    const Time start_time = std::exchange(now, Clock::now());
    if (now - start_time > kMaxBatchTime) {
      max_message_count_ = (max_message_count_ + 1) / 2;
    } else if (!is_drained && max_message_count_ < DatagramReceiver::kMessageCount) {
      ++max_message_count_;
    }
    if (is_drained || now >= end_time) break;
  }
  receiver_.GetMerger().Flush(count_and_handle);
  if (is_drained) undrained_count_ = 0;
  return is_drained;
}

// After a change, the sockets that had the earlier datagrams are read first.
void UdpLink::ReceiveFromThreads(Time end_time, Handler handler) {
  const bool may_be_readable =
      has_unpartitioned_backlog_ || receiver_.HasDeferredMessages() || !threads_->NeedsDelivery();
  if (may_be_readable && ReceiveInline(end_time, /*reads_query_socket=*/true, handler))
    has_unpartitioned_backlog_ = false;
  if (has_unpartitioned_backlog_) return;
  size_t count = 0;
  size_t byte_count = 0;
  const auto count_and_handle = [&](const ReceivedDatagram& datagram) {
    ++count;
    byte_count += datagram.plaintext.size();
    handler(datagram);
  };
  const bool is_drained = threads_->Deliver(end_time, kMaxReceiveDatagramCount, count_and_handle);
  const Time now = Clock::now();
  offloaded_batch_count_ += count > 0;
  partition_load_.Record(now, count, byte_count);
  if (!is_drained || !is_partitioned_) return;
  if (now < end_time && !saturation_.IsSaturated(now)) threads_->RunWaitingTask();
  if (now > partition_time_ + LoadMeter::kHoldTime && !partition_load_.IsBusy(now) &&
      threads_->IsIdle()) {
    SetPartitioned(false);
  }
}

void UdpLink::Receive(Time now, Time end_time, std::span<const epoll_event> events,
                      Handler handler) {
  if (!HasOwnEvent(events) && !HasUndelivered()) return;
  const auto dispatch = [&](const ReceivedDatagram& datagram) { Dispatch(datagram, handler); };
  if (is_partitioned_ || (threads_ && threads_->NeedsDelivery()))
    return ReceiveFromThreads(end_time, dispatch);
  const LoadMeter& load = receiver_.GetLoad();
  // A loop that is being preempted falls behind without using a whole core.
  const bool is_behind = !ReceiveInline(end_time, HasQuerySocketEvent(events), dispatch) &&
                         undrained_count_ >= kMaxReceiveDatagramCount && load.IsSustained(now) &&
                         !load.HasLargeMessages();
  if (io_thread_count_ > 0 && (is_behind || NeedsThread(load, now)) && StartThreads()) {
    partition_time_ = now;
    SetPartitioned(true);
  }
}

MutableBytes UdpLink::ReserveDatagram() {
  if (batch_.IsFull()) SubmitBatch(Clock::now());
  return batch_.ReservePlaintext();
}

const UdpLink::PeerAddress* UdpLink::FindAddress(HostId peer) const {
  if (IsMember(peer)) return &addresses_[peer];
  const auto found = learned_addresses_.find(peer);
  return found != learned_addresses_.end() ? &found->second : nullptr;
}

Route UdpLink::GetRoute(const DatagramHeader& header) const {
  Route route{.peer = header.peer,
              .dscp = dscp_map_[header.queue],
              .port_index = header.port_index,
              .may_be_segmented = header.may_be_segmented};
  if (header.to_source_address) {
    route.address = source_address_;
  } else if (const PeerAddress* address = FindAddress(header.peer)) {
    const auto& [configured, current] = *address;
    route.address = header.to_configured_address ? configured.value_or(current) : current;
  }
  return route;
}

uint8_t UdpLink::GetClassSelector(uint8_t dscp) const {
  // Queue 0 carries no traffic, so its entry can equal a configured one, and is the fallback.
  const auto found = std::find(dscp_map_.begin() + 1, dscp_map_.end(), dscp);
  return ConvertQueueToDscp((found - dscp_map_.begin()) % kQueueCount);
}

void UdpLink::CommitDatagram(const DatagramHeader& header, size_t size) {
  batch_.Commit(GetRoute(header), size, std::nullopt);
}

void UdpLink::SendCopy(const Route& route, Bytes plaintext, std::optional<uint32_t> corrupted_bit) {
  CopyBytes(plaintext, ReserveDatagram().data());
  batch_.Commit(route, plaintext.size(), corrupted_bit);
}

// The send sockets may belong to an I/O thread, so it uses the receive socket.
void UdpLink::SendSealedDatagram(const SocketAddress& address, Bytes datagram) {
  sendto(socket_->GetDescriptor(), datagram.data(), datagram.size(), MSG_DONTWAIT,
         address.GetSockaddr(), address.GetSize());
}

void UdpLink::AdoptSourceAddress(HostId peer) { GetAddress(peer).current = source_address_; }

void UdpLink::RestoreConfiguredAddress(HostId peer) {
  auto& [configured, current] = GetAddress(peer);
  if (configured && configured->GetPort() != 0) current = *configured;
}

bool UdpLink::IsFromConfiguredAddress(HostId peer) const {
  const PeerAddress* address = FindAddress(peer);
  return address == nullptr || !address->configured || address->configured == source_address_;
}

bool UdpLink::RefreshAddress(HostId peer) {
  if (resolver_) resolver_->Refresh(peer);
  if (learned_resolver_) learned_resolver_->Refresh(peer);
  const auto& [configured, current] = GetAddress(peer);
  return configured && configured->GetPort() != 0 && *configured != current;
}

Time UdpLink::Flush(Time now) {
  if (resolver_) {
    for (const auto& [host, address] : resolver_->TakeAddresses())
      SetConfiguredAddress(addresses_[host], address);
  }
  if (learned_resolver_) {
    for (const auto& [host, address] : learned_resolver_->TakeAddresses())
      SetLearnedAddress(host, address);
  }
  if (!batch_.IsEmpty()) SubmitBatch(now);
  return HasUndelivered() ? now : kNever;
}

void UdpLink::SubmitBatch(Time now) {
  send_load_.Record(now, sender_.CountMessages(batch_), batch_.GetByteCount());
  is_send_offloaded_ = io_thread_count_ > 0 &&
                       (is_partitioned_ || (is_send_offloaded_ ? send_load_.IsBusy(now)
                                                               : NeedsThread(send_load_, now)));
  if (is_send_offloaded_ && StartThreads()) {
    ++offloaded_batch_count_;
    return threads_->Submit(batch_);
  }
  if (threads_) threads_->FinishSends();
  sender_.Send(batch_);
}

void UdpLink::SetReceiverConfig(ReceiverConfig config) {
  receiver_config_ = std::make_shared<const ReceiverConfig>(std::move(config));
  receiver_.SetConfig(receiver_config_);
  if (threads_) threads_->SetConfig(receiver_config_);
}

void UdpLink::SetConfiguredAddress(PeerAddress& address,
                                   const std::optional<SocketAddress>& configured) {
  // A name that stopped resolving keeps its last address.
  const bool is_unresolved = configured && configured->GetPort() == 0 && address.configured;
  if (configured != address.configured && !is_unresolved) {
    address = {configured, configured.value_or(SocketAddress{})};
  }
}

// A handshake that precedes the peer's first record has shown an address that works.
void UdpLink::SetLearnedAddress(HostId peer, const SocketAddress& configured) {
  PeerAddress& address = learned_addresses_[peer];
  // A peer on another machine has published an address that is valid only there.
  if (configured.IsLoopback() && !address.configured && address.current.GetPort() != 0 &&
      !address.current.IsLoopback()) {
    return;
  }
  if (!address.configured && address.current.GetPort() != 0) address.configured = configured;
  SetConfiguredAddress(address, configured);
}

void UdpLink::SetPeerAddress(HostId peer, std::string_view address) {
  const Result<Endpoint> endpoint = ParseEndpoint(address);
  if (!endpoint) return;
  if (const std::optional<SocketAddress> numeric = ParseNumericAddress(*endpoint)) {
    if (learned_resolver_) learned_resolver_->SetName(peer, std::nullopt);
    return SetLearnedAddress(peer, *numeric);
  }
  const ScopedSignalBlock signal_block;  // The resolver starts threads.
  if (!learned_resolver_) {
    learned_resolver_.emplace(std::map<HostId, Endpoint>(), GetBoundAddress().GetFamily(),
                              [this](std::string_view text) { socket_->LogWarning(text); });
  }
  learned_resolver_->SetName(peer, *endpoint);
}

void UdpLink::SetIdentity(HostId host, BootId boot_id) {
  Flush(Clock::now());
  if (threads_) threads_->FinishSends();
  sender_.SetIdentity(host, boot_id);
  ReceiverConfig config = *receiver_config_;
  config.host = host;
  SetReceiverConfig(std::move(config));
}

void UdpLink::SetPeers(LinkPeers peers) {
  resolver_ = std::move(peers.resolver);
  addresses_.resize(peers.addresses.size());
  for (size_t host = 0; host < addresses_.size(); ++host)
    SetConfiguredAddress(addresses_[host], peers.addresses[host]);
  if (const ClusterKey* key = peers.keyring.FindKey(peers.keyring.active_id)) {
    if (threads_) threads_->FinishSends();
    sender_.SetKey(*key);
  }
  ReceiverConfig config{.host = receiver_config_->host,
                        .keyring = std::move(peers.keyring),
                        .first_joiner_id = peers.first_joiner_id};
  for (const auto& address : peers.addresses) config.is_member.push_back(address.has_value());
  SetReceiverConfig(std::move(config));
}

Result<> UdpLink::SetImpairments(const Impairments& /*impairments*/) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "impairments need `enabled = true` in the cluster file's [shaping] section");
}

LinkCounters UdpLink::GetCounters() const {
  LinkCounters counters;
  sender_.AddCounters(counters);
  receiver_.AddCounters(counters);
  if (threads_) threads_->AddCounters(counters);
  counters.link_merged_replies = merged_reply_count_;
  counters.link_offloaded_batches = offloaded_batch_count_;
  counters.link_socket_receive_drops = socket_->GetKernelDropCount();
  return counters;
}

uint64_t UdpLink::GetReceiveCapacity() const { return socket_->GetReceiveCapacity(); }

SocketAddress UdpLink::GetBoundAddress() const { return socket_->GetBoundAddress(); }

}  // namespace coflow
