#include "bench/embedded_pool.h"

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <future>

#include "base/error.h"

namespace coflow {

template <typename Function>
auto EmbeddedPool::RunOnThread(Function function) const {
  return asio::post(thread_, std::packaged_task<decltype(function())()>(function)).get();
}

EmbeddedPool::~EmbeddedPool() {
  thread_.stop();
  thread_.join();
}

Result<> EmbeddedPool::Listen(const std::filesystem::path& socket_path) {
  try {
    std::filesystem::remove(socket_path);
    acceptor_ = {thread_, asio::local::stream_protocol::endpoint(socket_path.string())};
  } catch (const std::system_error& error) {
    return ipc::MakeSystemError(error.code().value(), "cannot listen on " + socket_path.string());
  }
  Accept();
  return {};
}

void EmbeddedPool::Accept() {
  acceptor_.async_accept([this](std::error_code error, HostChannel::Socket socket) {
    Accept();
    if (error) return;
    const auto channel = std::make_shared<HostChannel>(std::move(socket));
    const auto host_id = std::make_shared<std::optional<HostId>>();
    channel->StartReceiving(
        [this, host_id, channel = channel.get()](const HostMessage& message) {
          if (!*host_id) *host_id = message.ready_host;
          Host& host = hosts_[host_id->value()];
          host.channel = channel->shared_from_this();
          HandleMessage(host, message);
        },
        [this, host_id] {
          if (*host_id) HandleClose(**host_id);
        });
  });
}

void EmbeddedPool::HandleMessage(Host& host, const HostMessage& message) {
  if (message.ready_host && origin_) SendStart(host, Clock::now() - *origin_);
  if (message.idle_spec_count) host.is_idle = message.idle_spec_count == host.sent_spec_count;
  if (message.spec) {
    if (publish_spec_) publish_spec_(*message.spec);
    SendSpec(*message.spec, *origin_ + trace_.coflows[message.spec->id].start);
  }
  if (message.events.empty()) return;
  recorder_.RecordBatch(message.events);
  host.last_event_time = message.events.back().time;
  if (expect_restarts_)
    host.events.insert(host.events.end(), message.events.begin(), message.events.end());
}

// A killed process loses its last events, so its job counts as stopped from the last known one.
void EmbeddedPool::HandleClose(HostId host_id) {
  Host& host = hosts_.at(host_id);
  host.channel = nullptr;
  host.sent_spec_count = 0;
  host.is_idle = false;
  recorder_.Record({.time = host.last_event_time, .kind = EventKind::kClientStop, .host = host_id});
}

// The previous process may have opened a coflow and died before it published the spec. So a process
// opens only coflows that start after it.
void EmbeddedPool::SendStart(const Host& host, Duration restart_time) {
  host.channel->Send(
      {.start = ReplayStart{*origin_, restart_time, restart_time, host.events, host.specs}});
}

Result<> EmbeddedPool::Prepare() {
  for (const HostId host : cluster_->GetHosts()) {
    while (!RunOnThread([&] { return hosts_.contains(host); })) {
      if (cluster_->GetProcessId(host) == 0) {
        return MakeError(ErrorCode::kUnavailable,
                         "the process of host {} exited; --directory keeps its log", host);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }
  return {};
}

void EmbeddedPool::Start(const ReplayStart& start, SpecHandler publish_spec) {
  RunOnThread([&] {
    origin_ = start.origin;
    publish_spec_ = std::move(publish_spec);
    for (const Event& event : start.earlier_events) {
      if (hosts_.contains(event.host)) hosts_[event.host].events.push_back(event);
    }
    for (const CoflowSpec& spec : start.earlier_specs) {
      for (Host* host : ListHosts(spec.id)) host->specs.push_back(spec);
    }
    for (const auto& [id, host] : hosts_) {
      if (host.channel) SendStart(host, start.restart_time);
    }
  });
}

std::vector<EmbeddedPool::Host*> EmbeddedPool::ListHosts(CoflowIndex coflow) {
  std::vector<Host*> hosts;
  std::vector<bool> is_listed(trace_.host_count);
  for (const TraceFlow& flow : trace_.GetFlows(coflow)) {
    for (const HostId id : {flow.sender, flow.receiver}) {
      if (!is_listed[id] && hosts_.contains(id)) hosts.push_back(&hosts_[id]);
      is_listed[id] = true;
    }
  }
  return hosts;
}

void EmbeddedPool::SendSpec(const CoflowSpec& spec, Time start) {
  for (Host* host : ListHosts(spec.id)) {
    if (expect_restarts_) host->specs.push_back(spec);
    if (!host->channel) continue;
    ++host->sent_spec_count;
    host->is_idle = false;
    host->channel->Send({.spec = spec, .spec_start = start});
  }
}

void EmbeddedPool::DeliverSpec(const CoflowSpec& spec, Time start) {
  asio::post(thread_, [=, this] { SendSpec(spec, start); });
}

bool EmbeddedPool::IsIdle() const {
  return RunOnThread([this] {
    return std::ranges::all_of(hosts_, [](const auto& entry) { return entry.second.is_idle; });
  });
}

}  // namespace coflow
