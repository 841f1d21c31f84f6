// The command's part of a probe: it paces and repeats the daemon's probes, and collects the
// replies.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <span>

#include "doctor/prober.h"

namespace coflow {

using ProbeFunction = std::function<Result<ProbeResult>(const ProbeRequest&)>;
using ProbeReplies = std::map<HostId, ProbeReply>;

class ProbeClient {
 public:
  // A host is silent after `timeout`, in which it is probed several times.
  ProbeClient(ProbeFunction probe, Duration timeout)
      : probe_(std::move(probe)), timeout_(timeout) {}

  // Sets the token and the hosts of `request`. Leaves in `pending` the hosts that never answered.
  ProbeReplies ProbeHosts(std::vector<HostId>& pending, ProbeRequest request);

  [[nodiscard]] const HostSettings& GetLocalSettings() const { return settings_; }
  // The first failure of the ProbeFunction ends all probing.
  [[nodiscard]] const std::optional<Error>& GetError() const { return error_; }

 private:
  void CollectReplies(const ProbeRequest& request, ProbeReplies& replies);

  const ProbeFunction probe_;
  const Duration timeout_;
  std::mt19937_64 random_{std::random_device()()};
  HostSettings settings_;
  std::optional<Error> error_;
};

// Joins the first few of `names`, and counts the others.
std::string AbbreviateNames(std::vector<std::string> names);

}  // namespace coflow
