#include "doctor/probe_client.h"

#include <fmt/format.h>

#include <thread>

namespace coflow {
namespace {

constexpr int kAttemptCount = 5;
// Paces full batches to 100 Mbps, so that their replies do not overflow a port buffer.
constexpr Duration kBatchInterval = std::chrono::milliseconds(2);
constexpr size_t kMaxListedNameCount = 8;

}  // namespace

ProbeReplies ProbeClient::ProbeHosts(std::vector<HostId>& pending, ProbeRequest request) {
  ProbeReplies replies;
  request.token = random_();
  const size_t host_count = pending.size();
  for (int attempt = 0; attempt < kAttemptCount && !pending.empty() && !error_; ++attempt) {
    std::span<const HostId> unsent = pending;
    Time deadline = kNever;
    while (replies.size() < host_count && Clock::now() < deadline && !error_) {
      const auto batch = unsent.first(std::min(unsent.size(), kMaxProbeHostCount));
      unsent = unsent.subspan(batch.size());
      if (!batch.empty() && unsent.empty()) deadline = Clock::now() + timeout_ / kAttemptCount;
      request.hosts.assign(batch.begin(), batch.end());
      CollectReplies(request, replies);
      std::this_thread::sleep_for(kBatchInterval);
    }
    request.hosts.clear();
    CollectReplies(request, replies);  // In case this process was descheduled.
    std::erase_if(pending, [&](HostId host) { return replies.contains(host); });
  }
  return replies;
}

void ProbeClient::CollectReplies(const ProbeRequest& request, ProbeReplies& replies) {
  const Result<ProbeResult> result = probe_(request);
  if (!result) {
    error_ = result.error();
    return;
  }
  settings_ = result->settings;
  for (const ProbeReply& reply : result->replies) replies.emplace(reply.host, reply);
}

std::string AbbreviateNames(std::vector<std::string> names) {
  if (const size_t count = names.size(); count > kMaxListedNameCount) {
    names.resize(kMaxListedNameCount);
    names.push_back(fmt::format("and {} more", count - kMaxListedNameCount));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace coflow
