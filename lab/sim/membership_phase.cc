#include "sim/membership_phase.h"

#include <algorithm>
#include <map>
#include <set>

#include "harness/fault_timeline.h"
#include "wire/witness_frames.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// A silent owner's facts need a majority of three witnesses after each step.
constexpr size_t kMinRunningHostCount = 4;
constexpr size_t kMaxLostHostCount = 4;
// A host without facts monitors nobody. While it runs, it needs four of its seven voters.
constexpr size_t kMaxUnnoticedLossCount = 3;

class MembershipGenerator {
 public:
  MembershipGenerator(Scenario& scenario, Sampler& sampler)
      : scenario_(scenario),
        sampler_(sampler),
        time_(scenario.audit_time),
        job_host_count_(static_cast<HostId>(scenario.cluster.host_count)) {}

  std::vector<ProgressCheck> Generate() {
    DrawHosts();
    scenario_.declares_every_removal = scenario_.cluster.seed % 4 != 2;
    if (DrawChance(0.7)) LoseHost(target_);
    for (uint64_t count = 3 + sampler_.DrawIndex(6); count > 0; --count) {
      DrawStep();
      if (lost_hosts_.size() <= kMaxUnnoticedLossCount && DrawChance(0.3)) AddProgressCheck();
    }
    if (lost_hosts_.contains(target_)) {
      ReturnHost(target_);
    } else {
      WipeHost(target_);
    }
    while (!lost_hosts_.empty()) ReturnHost(lost_hosts_.begin()->first);
    DrawHandovers();
    return std::move(checks_);
  }

 private:
  bool DrawChance(double probability) { return sampler_.DrawUniform() < probability; }
  void WaitForRepair() { time_ += scenario_.repair_time + 1ms; }
  void WaitForLossTimeout() {
    time_ += RepairLimits{}.host_loss_timeout;
    WaitForRepair();
  }

  // The hosts that join later have the ids between the last host with a job and its witnesses.
  void DrawHosts() {
    const auto first_member =
        static_cast<HostId>(job_host_count_ + 1 + sampler_.DrawIndex(DrawChance(0.15) ? 40 : 6));
    const auto host_count = static_cast<HostId>(first_member + 2 + sampler_.DrawIndex(7));
    for (HostId host = 0; host < host_count; ++host) {
      if (host >= job_host_count_ && host < first_member) {
        scenario_.initially_absent_hosts.push_back(host);
      } else {
        running_hosts_.insert(host);
      }
    }
    absent_hosts_ = scenario_.initially_absent_hosts;
    scenario_.trace.host_count = scenario_.cluster.host_count = host_count;
    target_ = DrawChance(0.7) ? job_host_count_ - 1 : sampler_.DrawIndex(job_host_count_);
  }

  // The running hosts after the target, nearest first. The first three are its witnesses.
  [[nodiscard]] std::vector<HostId> ListNeighbors(bool includes_job_hosts) const {
    std::vector<HostId> hosts(running_hosts_.upper_bound(target_), running_hosts_.end());
    hosts.insert(hosts.end(), running_hosts_.begin(), running_hosts_.lower_bound(target_));
    if (!includes_job_hosts) std::erase_if(hosts, [&](HostId host) { return HasJob(host); });
    return hosts;
  }
  HostId DrawNeighbor(const std::vector<HostId>& hosts) {
    const size_t count = DrawChance(0.8) ? std::min(hosts.size(), kWitnessCount) : hosts.size();
    return hosts[sampler_.DrawIndex(count)];
  }
  [[nodiscard]] bool HasJob(HostId host) const { return host < job_host_count_; }

  void DrawStep() {
    const size_t surplus_count =
        std::max(running_hosts_.size(), kMinRunningHostCount) - kMinRunningHostCount;
    const std::vector<HostId> removable_hosts = ListNeighbors(/*includes_job_hosts=*/false);
    const bool can_remove = surplus_count > 0 && !removable_hosts.empty();
    const uint64_t step = sampler_.DrawIndex(10);
    if (step < 4 && surplus_count > 0 && lost_hosts_.size() < kMaxLostHostCount) {
      LoseHost(DrawNeighbor(ListNeighbors(/*includes_job_hosts=*/true)));
    } else if (step == 4 && can_remove) {
      RemoveHosts(MembershipChange::Kind::kRemove, {DrawNeighbor(removable_hosts)});
    } else if (step >= 5 && step < 7 && can_remove) {
      const size_t count = std::min({surplus_count, removable_hosts.size(), kWitnessCount});
      RemoveHosts(
          MembershipChange::Kind::kDrainAndRemove,
          {removable_hosts.begin(), removable_hosts.begin() + static_cast<ptrdiff_t>(count)});
    } else if (step < 9 && !absent_hosts_.empty()) {
      AddHosts();
    } else {
      WipeHost(DrawNeighbor(ListNeighbors(/*includes_job_hosts=*/true)));
    }
  }

  void LoseHost(HostId host) {
    if (running_hosts_.size() <= kMinRunningHostCount) return;
    running_hosts_.erase(host);
    lost_hosts_[host] = time_;
    WaitForLossTimeout();
  }

  // Half of the hosts with a job return with a disk from the first phase instead of an empty one.
  void ReturnHost(HostId host) {
    const Duration start = lost_hosts_.extract(host).mapped();
    if (HasJob(host) && DrawChance(0.5)) {
      const Duration snapshot_time(sampler_.DrawIndex(scenario_.last_heal.count() + 1));
      scenario_.faults.push_back(
          {FaultKind::kOldDisk, snapshot_time, time_ - snapshot_time, {host}});
    }
    scenario_.faults.push_back({FaultKind::kEmptyDisk, start, time_ - start, {host}});
    running_hosts_.insert(host);
    WaitForRepair();
  }

  // The other witnesses of a silent owner refill this host once one of them has taken over.
  void WipeHost(HostId host) {
    scenario_.faults.push_back({FaultKind::kEmptyDisk, time_, 100ms, {host}});
    restarted_hosts_.insert(host);
    time_ += 100ms;
    lost_hosts_.empty() ? WaitForRepair() : WaitForLossTimeout();
  }

  void RemoveHosts(MembershipChange::Kind kind, std::vector<HostId> hosts) {
    for (const HostId host : hosts) running_hosts_.erase(host);
    const size_t count = hosts.size();
    scenario_.membership_changes.push_back({kind, time_, std::move(hosts)});
    // A host that holds copies of flows is no longer needed only after their repair time.
    for (size_t index = 0; index < count; ++index) {
      time_ += MembershipChange::kDrainTimeout;
      WaitForLossTimeout();
    }
  }

  // An addition needs no repair, so the next step may follow at once.
  void AddHosts() {
    const size_t count =
        DrawChance(0.5) ? absent_hosts_.size() : 1 + sampler_.DrawIndex(absent_hosts_.size());
    const std::vector<HostId> hosts(absent_hosts_.end() - static_cast<ptrdiff_t>(count),
                                    absent_hosts_.end());
    absent_hosts_.resize(absent_hosts_.size() - count);
    running_hosts_.insert(hosts.begin(), hosts.end());
    scenario_.membership_changes.push_back({MembershipChange::Kind::kAdd, time_, hosts});
    time_ += Duration(std::llround(sampler_.DrawLogUniform(1e5, 4e10)));
  }

  // The hosts with a job drain, which moves their copies to the others. Some of those are then
  // drained and removed, each at the moment at which another host loses its disk.
  void DrawHandovers() {
    constexpr Duration kJobDrainTime = 10s;
    for (HostId host = 0; host < job_host_count_; ++host)
      scenario_.drains.push_back({host, time_, time_ + kJobDrainTime});
    time_ += kJobDrainTime;
    if (running_hosts_.size() > kMinRunningHostCount + 1 && DrawChance(0.5)) LoseHost(target_);
    for (uint64_t count = 1 + sampler_.DrawIndex(3); count > 0; --count) {
      const std::vector<HostId> hosts = ListNeighbors(/*includes_job_hosts=*/false);
      if (hosts.empty() || running_hosts_.size() <= kMinRunningHostCount) break;
      const HostId host = DrawNeighbor(hosts);
      running_hosts_.erase(host);
      scenario_.membership_changes.push_back(
          {MembershipChange::Kind::kDrainAndRemoveLate, time_, {host}});
      time_ += MembershipChange::kDrainTimeout + 1ms;
      WipeHost(lost_hosts_.empty() ? sampler_.DrawIndex(job_host_count_)
                                   : DrawNeighbor(ListNeighbors(/*includes_job_hosts=*/true)));
    }
    if (lost_hosts_.contains(target_)) ReturnHost(target_);
  }

  // A host that restarted needs two of the witnesses that it had, although it may have no facts.
  void AddProgressCheck() {
    ProgressCheck check{time_};
    std::ranges::copy_if(running_hosts_, std::back_inserter(check.hosts), [&](HostId host) {
      return HasJob(host) && !restarted_hosts_.contains(host);
    });
    if (check.hosts.empty()) return;
    checks_.push_back(std::move(check));
    time_ += Scenario::kProgressCheckTimeout;
  }

  Scenario& scenario_;
  Sampler& sampler_;
  Duration& time_;
  HostId job_host_count_;
  HostId target_ = 0;  // Most steps affect the witnesses of this host.
  std::set<HostId> running_hosts_;
  std::map<HostId, Duration> lost_hosts_;  // With the time of the loss.
  std::set<HostId> restarted_hosts_;
  std::vector<HostId> absent_hosts_;
  std::vector<ProgressCheck> checks_;
};

}  // namespace

std::vector<ProgressCheck> DrawMembershipPhase(Scenario& scenario, Sampler& sampler) {
  return MembershipGenerator(scenario, sampler).Generate();
}

}  // namespace coflow
