#include "bench/spec_exchange.h"

#include <absl/algorithm/container.h>
#include <sys/socket.h>

#include <asio/post.hpp>

#include "base/spec.h"

namespace coflow {
namespace {

using std::chrono::milliseconds;

constexpr uint8_t kVersion = 2;
constexpr Duration kTickInterval = milliseconds(5);
constexpr Duration kRequestInterval = milliseconds(20);
// For a coflow that its lead has not opened. The lead still sends the spec when it does.
constexpr Duration kUnavailableRequestInterval = milliseconds(250);
constexpr Duration kStatusInterval = milliseconds(250);
constexpr Duration kSpecLifetime = milliseconds(1000);  // After the deadline.
// These keep a datagram below 1,200 bytes.
constexpr size_t kMaxSpecCount = 8;
constexpr size_t kMaxAcknowledgementCount = 64;
constexpr size_t kMaxRequestCount = 64;
constexpr int kClockSampleCount = 16;

}  // namespace

struct SpecExchange::Message {
  uint8_t version = kVersion;
  uint64_t run_id = 0;
  uint32_t machine = 0;
  std::optional<Duration> run_time;  // Absent until the sender's clock is synchronized.
  bool is_idle = false;
  std::optional<Time> probe_time;  // Asks for a message that echoes it.
  std::optional<Time> echoed_time;
  std::vector<CoflowSpec> specs;
  std::vector<CoflowIndex> acknowledgements;
  std::vector<CoflowIndex> requests;
  std::vector<CoflowIndex> unavailable_specs;  // Requested, but not held for the requester.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(version, Fixed64{run_id}, machine, run_time, is_idle, probe_time, echoed_time, specs,
          acknowledgements, requests, unavailable_specs);
    codec.Require(version == kVersion);
  }
};

Result<std::unique_ptr<SpecExchange>> SpecExchange::Open(const Trace& trace,
                                                         ExchangeOptions options) {
  const SocketAddress address = options.machines[options.machine];
  ipc::Descriptor udp(socket(address.GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bind(udp.Get(), address.GetSockaddr(), address.GetSize()) != 0) {
    return ipc::MakeSystemError(errno, "cannot bind replay_port at " + FormatAddress(address));
  }
  const int buffer_bytes = 4 << 20;
  setsockopt(udp.Get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  // A blocking receive is one system call for each datagram.
  const timeval timeout{.tv_usec = kTickInterval / std::chrono::microseconds(1)};
  setsockopt(udp.Get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  return std::make_unique<SpecExchange>(trace, std::move(options), std::move(udp));
}

SpecExchange::SpecExchange(const Trace& trace, ExchangeOptions options, ipc::Descriptor socket)
    : trace_(trace),
      options_(std::move(options)),
      socket_(std::move(socket)),
      has_spec_(trace.coflows.size()),
      peers_(options_.machines.size()) {
  std::ifstream earlier_journal(options_.journal_path);
  for (std::string line; std::getline(earlier_journal, line);) {
    const auto spec = DecodeSpec(line);
    if (!spec || !MatchesTrace(*spec)) continue;  // A torn line.
    earlier_specs_.push_back(*spec);
    has_spec_[spec->id] = true;
  }
  journal_.open(options_.journal_path, std::ios::app);
  journal_ << '\n';
  thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
}

bool SpecExchange::MatchesTrace(const CoflowSpec& spec) const {
  return spec.id < trace_.coflows.size() && spec.lead == trace_.coflows[spec.id].lead &&
         spec.flow_count == trace_.coflows[spec.id].flow_count && ValidateSpec(spec);
}

void SpecExchange::AppendToJournal(const CoflowSpec& spec) {
  if (has_spec_[spec.id]) return;
  has_spec_[spec.id] = true;
  journal_ << EncodeSpec(spec) << '\n' << std::flush;
}

SpecExchange::Synchronization SpecExchange::SynchronizeClock(Time estimated_origin,
                                                             bool is_rejoining) {
  const bool is_first_start = !is_rejoining && Clock::now() < estimated_origin;
  const Time deadline = std::max(estimated_origin, Clock::now() + milliseconds(2000));
  std::unique_lock lock(mutex_);
  best_sample_ = {.origin = estimated_origin};
  if (peers_.size() == 1 || (is_first_start && options_.machine == 0)) {
    best_sample_.error = Duration{};
    sample_count_ = kClockSampleCount;
  }
  for (uint32_t round = 0; sample_count_ < kClockSampleCount && Clock::now() < deadline; ++round) {
    // Another machine adds its own error, so it is asked only if machine 0 may be gone.
    const bool asks_others = !is_first_start || round > 500;
    const uint32_t machine = asks_others ? round % peers_.size() : 0;
    if (machine != options_.machine) SendMessage(machine, {.probe_time = Clock::now()});
    lock.unlock();
    std::this_thread::sleep_for(milliseconds(is_first_start ? 20 : 2));
    lock.lock();
  }
  origin_ = best_sample_.origin;
  return best_sample_;
}

void SpecExchange::SetSpecHandler(SpecHandler handler) {
  const std::lock_guard lock(handler_mutex_);
  handler_ = std::move(handler);
}

bool SpecExchange::IsExpired(CoflowIndex coflow, Time now) const {
  return origin_ && now > *origin_ + trace_.coflows[coflow].GetDeadline() + kSpecLifetime;
}

std::vector<uint32_t> SpecExchange::ListMachines(CoflowIndex coflow) const {
  std::vector<uint32_t> machines;
  std::vector<bool> is_listed(options_.machines.size());
  for (const TraceFlow& flow : trace_.GetFlows(coflow)) {
    for (const HostId host : {flow.sender, flow.receiver}) {
      const uint32_t machine = options_.host_machines[host];
      if (!is_listed[machine]) machines.push_back(machine);
      is_listed[machine] = true;
    }
  }
  return machines;
}

// Hundreds of sends take milliseconds, which must not delay the lead's Open or other flows.
void SpecExchange::Publish(const CoflowSpec& spec) {
  {
    const std::lock_guard lock(mutex_);
    AppendToJournal(spec);
  }
  asio::post(publisher_, [this, spec] {
    for (const uint32_t machine : ListMachines(spec.id)) {
      if (machine == options_.machine) continue;
      std::unique_lock lock(mutex_);
      peers_[machine].unacknowledged_specs.emplace(spec.id, spec);
      const auto bytes = EncodeMessage(machine, {.specs = {spec}});
      lock.unlock();
      SendDatagram(machine, bytes);
    }
  });
}

bool SpecExchange::ArePeersIdle(Duration silence_timeout) const {
  const std::lock_guard lock(mutex_);
  const Time last_start = origin_.value_or(Time{}) + trace_.GetLastStart();
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    const Peer& peer = peers_[machine];
    if (machine != options_.machine && !peer.is_idle &&
        Clock::now() < std::max(peer.last_heard_time, last_start) + silence_timeout) {
      return false;
    }
  }
  return true;
}

std::vector<std::byte> SpecExchange::EncodeMessage(uint32_t machine, Message message) {
  std::vector<CoflowIndex>& unsent = peers_[machine].unsent_acknowledgements;
  const size_t kept_count = unsent.size() - std::min(unsent.size(), kMaxAcknowledgementCount);
  message.acknowledgements.assign(unsent.begin() + kept_count, unsent.end());
  unsent.resize(kept_count);
  message.run_id = options_.run_id;
  message.machine = options_.machine;
  message.is_idle = is_idle_;
  if (origin_) message.run_time = Clock::now() - *origin_;
  return Encode(message);
}

// A failed send is a loss.
void SpecExchange::SendDatagram(uint32_t machine, Bytes bytes) const {
  const SocketAddress& address = options_.machines[machine];
  sendto(socket_.Get(), bytes.data(), bytes.size(), MSG_DONTWAIT, address.GetSockaddr(),
         address.GetSize());
}

void SpecExchange::SendMessage(uint32_t machine, Message message) {
  SendDatagram(machine, EncodeMessage(machine, std::move(message)));
}

void SpecExchange::HandleMessage(const Message& message) {
  const Time now = Clock::now();
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[message.machine];
  peer.last_heard_time = now;
  peer.is_idle = message.is_idle;
  for (const CoflowIndex coflow : message.acknowledgements) peer.unacknowledged_specs.erase(coflow);
  for (const CoflowIndex coflow : message.unavailable_specs) {
    const auto request = request_times_.find(coflow);
    if (request != request_times_.end()) request->second = now + kUnavailableRequestInterval;
  }
  AnswerRequests(message);
  if (!message.run_time) {
    if (message.probe_time && origin_)
      SendMessage(message.machine, {.echoed_time = message.probe_time});
    return;
  }
  if (message.echoed_time && !origin_) {
    const Duration half_rtt = (now - *message.echoed_time) / 2;
    // A machine that starts late answers all the probes in its socket at once.
    first_echo_time_ = std::min(first_echo_time_, now);
    sample_count_ += *message.echoed_time >= first_echo_time_;
    if (!best_sample_.error || half_rtt < *best_sample_.error) {
      best_sample_ = {now - half_rtt - *message.run_time, half_rtt};
    }
  }
}

void SpecExchange::AnswerRequests(const Message& message) {
  const auto& specs = peers_[message.machine].unacknowledged_specs;
  Message answer;
  for (size_t index = 0; index < message.requests.size(); ++index) {
    if (const auto spec = specs.find(message.requests[index]); spec != specs.end()) {
      answer.specs.push_back(spec->second);
    } else {
      answer.unavailable_specs.push_back(message.requests[index]);
    }
    if (answer.specs.size() == kMaxSpecCount || index + 1 == message.requests.size()) {
      SendMessage(message.machine, std::exchange(answer, {}));
    }
  }
}

void SpecExchange::AcceptSpecs(const Message& message) {
  const Time now = Clock::now();
  const std::lock_guard handler_lock(handler_mutex_);
  for (const CoflowSpec& spec : message.specs) {
    std::unique_lock lock(mutex_);
    if (!handler_ || !origin_ || !message.run_time || !MatchesTrace(spec)) continue;
    const bool is_new = !has_spec_[spec.id];
    AppendToJournal(spec);
    // An acknowledgement waits for another message, unless its spec outlives a lost machine.
    std::vector<CoflowIndex>& unsent = peers_[message.machine].unsent_acknowledgements;
    unsent.push_back(spec.id);
    const TraceCoflow& coflow = trace_.coflows[spec.id];
    if (coflow.IsBulk() || unsent.size() >= kMaxAcknowledgementCount)
      SendMessage(message.machine, {});
    // The message cannot arrive before it was sent, whatever the error of the local origin.
    const Time start = std::min(*origin_, now - *message.run_time) + coflow.start;
    lock.unlock();
    if (is_new) handler_(spec, start);
  }
}

void SpecExchange::RequestOverdueSpecs() {
  const std::scoped_lock lock(handler_mutex_, mutex_);
  if (!handler_ || !origin_) return;
  const Time now = Clock::now();
  for (; next_due_coflow_ < trace_.coflows.size(); ++next_due_coflow_) {
    const TraceCoflow& coflow = trace_.coflows[next_due_coflow_];
    if (*origin_ + coflow.start + kRequestInterval > now) break;
    if (!coflow.is_gather && !has_spec_[next_due_coflow_] && !IsExpired(next_due_coflow_, now) &&
        options_.host_machines[coflow.lead] != options_.machine &&
        absl::c_linear_search(ListMachines(next_due_coflow_), options_.machine)) {
      request_times_[next_due_coflow_] = now;
    }
  }
  absl::erase_if(request_times_, [&](const auto& entry) {
    return has_spec_[entry.first] || IsExpired(entry.first, now);
  });
  absl::flat_hash_map<uint32_t, Message> messages;
  for (auto& [coflow, request_time] : request_times_) {
    if (request_time > now) continue;
    std::vector<CoflowIndex>& requests =
        messages[options_.host_machines[trace_.coflows[coflow].lead]].requests;
    if (requests.size() == kMaxRequestCount) continue;  // Until the next tick.
    requests.push_back(coflow);
    request_time = now + kRequestInterval;
  }
  for (auto& [machine, message] : messages) SendMessage(machine, std::move(message));
}

void SpecExchange::SendStatus() {
  const std::lock_guard lock(mutex_);
  if (!origin_) return;
  const Time now = Clock::now();
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    absl::erase_if(peers_[machine].unacknowledged_specs,
                   [&](const auto& entry) { return IsExpired(entry.first, now); });
    if (machine != options_.machine && now > *origin_ + trace_.GetLastStart())
      SendMessage(machine, {});
  }
}

void SpecExchange::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "coflow-specs");
  Time next_tick_time = Clock::now();
  Time next_status_time = next_tick_time;
  std::array<std::byte, 2048> buffer;
  while (!stop.stop_requested()) {
    const Time now = Clock::now();
    if (now >= next_status_time) {
      SendStatus();
      next_status_time = now + kStatusInterval;
    }
    // After a stall of this thread, the overdue specs may be in the socket's buffer.
    if (now >= next_tick_time && recv(socket_.Get(), nullptr, 0, MSG_PEEK | MSG_DONTWAIT) < 0) {
      RequestOverdueSpecs();
      next_tick_time = now + kTickInterval;
    }
    SocketAddress source;
    socklen_t source_size = SocketAddress::kMaxSize;
    const ssize_t size = recvfrom(socket_.Get(), buffer.data(), buffer.size(), 0,
                                  source.GetSockaddr(), &source_size);
    if (size < 0) continue;
    Message message;
    Decoder decoder{Bytes(buffer).first(size)};
    decoder(message);
    if (decoder.IsValid() && message.run_id == options_.run_id && message.machine < peers_.size() &&
        source == options_.machines[message.machine]) {
      HandleMessage(message);
      AcceptSpecs(message);
    }
  }
}

}  // namespace coflow
