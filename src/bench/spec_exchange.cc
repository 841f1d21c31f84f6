#include "bench/spec_exchange.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/spec.h"

namespace coflow {
namespace {

using std::chrono::milliseconds;

constexpr uint8_t kVersion = 1;
constexpr Duration kTickInterval = milliseconds(5);  // Acknowledgements wait for a tick.
constexpr Duration kRetransmitInterval = milliseconds(20);
constexpr Duration kStatusInterval = milliseconds(250);
constexpr Duration kSpecLifetime = milliseconds(1000);  // After the deadline.
// These keep a datagram below 1,200 bytes.
constexpr size_t kMaxSpecCount = 12;
constexpr size_t kMaxAcknowledgementCount = 64;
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

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(version, Fixed64{run_id}, machine, run_time, is_idle, probe_time, echoed_time, specs,
          acknowledgements);
    codec.Require(version == kVersion);
  }
};

Result<std::unique_ptr<SpecExchange>> SpecExchange::Open(const Trace& trace,
                                                         ExchangeOptions options) {
  ipc::Descriptor udp(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const SocketAddress address = options.machines[options.machine];
  const sockaddr_in bound = ConvertToSockaddr(address);
  if (bind(udp.Get(), reinterpret_cast<const sockaddr*>(&bound), sizeof bound) != 0) {
    return ipc::MakeSystemError(errno, "cannot bind replay_port at " + FormatAddress(address));
  }
  const int buffer_bytes = 4 << 20;
  setsockopt(udp.Get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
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
  const std::lock_guard lock(mutex_);
  handler_ = std::move(handler);
}

void SpecExchange::Publish(const CoflowSpec& spec) {
  const std::lock_guard lock(mutex_);
  AppendToJournal(spec);
  const Time next_send_time = Clock::now() + kRetransmitInterval;
  for (const TraceFlow& flow : trace_.GetFlows(spec.id)) {
    for (const HostId host : {flow.sender, flow.receiver}) {
      const uint32_t machine = options_.host_machines[host];
      if (machine != options_.machine &&
          peers_[machine]
              .pending_specs.try_emplace(spec.id, PendingSpec{spec, next_send_time})
              .second) {
        SendMessage(machine, {.specs = {spec}});
      }
    }
  }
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

// A failed send is a loss.
void SpecExchange::SendMessage(uint32_t machine, Message message) {
  std::vector<CoflowIndex>& unsent = peers_[machine].unsent_acknowledgements;
  const size_t kept_count = unsent.size() - std::min(unsent.size(), kMaxAcknowledgementCount);
  message.acknowledgements.assign(unsent.begin() + kept_count, unsent.end());
  unsent.resize(kept_count);
  message.run_id = options_.run_id;
  message.machine = options_.machine;
  message.is_idle = is_idle_;
  if (origin_) message.run_time = Clock::now() - *origin_;
  const auto bytes = Encode(message);
  const sockaddr_in address = ConvertToSockaddr(options_.machines[machine]);
  sendto(socket_.Get(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof address);
}

void SpecExchange::HandleMessage(const Message& message) {
  const Time now = Clock::now();
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[message.machine];
  peer.last_heard_time = now;
  peer.is_idle = message.is_idle;
  for (const CoflowIndex coflow : message.acknowledgements) peer.pending_specs.erase(coflow);
  if (!message.run_time) {
    if (message.probe_time && origin_)
      SendMessage(message.machine, {.echoed_time = message.probe_time});
    return;
  }
  if (message.echoed_time && !origin_) {
    const Duration half_rtt = (now - *message.echoed_time) / 2;
    ++sample_count_;
    if (!best_sample_.error || half_rtt < *best_sample_.error) {
      best_sample_ = {now - half_rtt - *message.run_time, half_rtt};
    }
  }
  if (!handler_ || !origin_) return;
  for (const CoflowSpec& spec : message.specs) {
    if (!MatchesTrace(spec)) continue;
    peer.unsent_acknowledgements.push_back(spec.id);
    if (has_spec_[spec.id]) continue;
    AppendToJournal(spec);
    // The message cannot arrive before it was sent, whatever the error of the local origin.
    handler_(spec, std::min(*origin_, now - *message.run_time) + trace_.coflows[spec.id].start);
  }
}

void SpecExchange::SendDueMessages(bool includes_status) {
  const std::lock_guard lock(mutex_);
  if (!origin_) return;
  const Time now = Clock::now();
  const Duration run_time = now - *origin_;
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    if (machine == options_.machine) continue;
    Peer& peer = peers_[machine];
    std::vector<CoflowSpec> specs;
    absl::erase_if(peer.pending_specs, [&](const auto& entry) {
      return run_time > trace_.coflows[entry.first].GetDeadline() + kSpecLifetime;
    });
    for (auto& [coflow, pending] : peer.pending_specs) {
      if (pending.next_send_time > now) continue;
      pending.next_send_time = now + kRetransmitInterval;
      specs.push_back(pending.spec);
      if (specs.size() == kMaxSpecCount) SendMessage(machine, {.specs = std::exchange(specs, {})});
    }
    if (!specs.empty() || !peer.unsent_acknowledgements.empty() ||
        (includes_status && run_time > trace_.GetLastStart())) {
      SendMessage(machine, {.specs = std::move(specs)});
    }
  }
}

void SpecExchange::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "coflow-specs");
  Time next_tick_time = Clock::now();
  Time next_status_time = next_tick_time;
  std::array<std::byte, 2048> buffer;
  while (!stop.stop_requested()) {
    if (const Time now = Clock::now(); now >= next_tick_time) {
      SendDueMessages(now >= next_status_time);
      if (now >= next_status_time) next_status_time = now + kStatusInterval;
      next_tick_time = now + kTickInterval;
    }
    sockaddr_in source{};
    socklen_t source_size = sizeof source;
    const ssize_t size = recvfrom(socket_.Get(), buffer.data(), buffer.size(), 0,
                                  reinterpret_cast<sockaddr*>(&source), &source_size);
    if (size < 0) {
      std::ignore = ipc::WaitForSocket(socket_.Get(), POLLIN, next_tick_time);
      continue;
    }
    Message message;
    Decoder decoder{Bytes(buffer).first(size)};
    decoder(message);
    if (decoder.IsValid() && message.run_id == options_.run_id && message.machine < peers_.size() &&
        ConvertFromSockaddr(source) == options_.machines[message.machine]) {
      HandleMessage(message);
    }
  }
}

}  // namespace coflow
