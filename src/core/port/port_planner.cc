#include "core/port/port_planner.h"

namespace coflow {

PortPlanner::PortPlanner(NodeServices& services, Policy& policy, HostMeters& meters,
                         const PortCapacity& capacity)
    : services_(services),
      policy_(policy),
      meters_(meters),
      capacity_(capacity),
      side_(capacity.GetSide()),
      user_loads_(services),
      bulk_throttle_(services, meters.queries),
      timer_(services.timers, [this] { has_change_ = true; }),
      share_timer_(services.timers, [] {}) {}

void PortPlanner::RecordQuery(const Demand& demand) {
  const DemandTerms& terms = demand.terms_;
  meters_.queries.RecordQuery(demand.spec_.timeout,
                              terms.deadline - terms.completion_delay - services_.now);
}

void PortPlanner::Add(Demand& demand) {
  if (demand.standby_position_) return;
  if (!IsBulk(demand.spec_)) {
    RecordQuery(demand);
  } else if (!demand.is_planned_) {
    BulkDemands& bulk = bulk_demands_[demand.spec_.owner_uid];
    if (bulk.planned_count == kPortTuning.plan.max_planned_bulk_count) {
      demand.standby_position_ = bulk.standby.insert(bulk.standby.end(), &demand);
      return;
    }
    ++bulk.planned_count;
  }
  has_change_ = true;
  if (!std::exchange(demand.is_planned_, true)) demands_.push_back(&demand);
}

void PortPlanner::Remove(Demand& demand) {
  if (const auto position = std::exchange(demand.standby_position_, std::nullopt)) {
    bulk_demands_.at(demand.spec_.owner_uid).standby.erase(*position);
  }
  if (!std::exchange(demand.is_planned_, false)) return;
  if (!demand.has_work_) CountUserLoad(demand, demand.counted_total_, demand.counted_total_);
  std::erase(demands_, &demand);
  has_progress_ = true;
  if (IsBulk(demand.spec_)) {
    const auto bulk = bulk_demands_.find(demand.spec_.owner_uid);
    --bulk->second.planned_count;
    if (!bulk->second.standby.empty()) {
      Demand& next = *bulk->second.standby.front();
      Remove(next);
      Add(next);
    } else if (bulk->second.planned_count == 0) {
      bulk_demands_.erase(bulk);
    }
  } else {
    RecordQuery(demand);
  }
  if (demands_.empty()) timer_.Stop();
}

// The planned demands may all have dead peers, so those with the latest deadlines take turns with
// the waiting ones.
void PortPlanner::RotateBulk() {
  if (bulk_demands_.empty() || services_.now < next_rotation_time_) return;
  next_rotation_time_ = services_.now + kPortTuning.plan.bulk_rotation_interval;
  size_t rotated_count = 0;
  for (size_t index = entries_.size();
       index-- > 0 && rotated_count < kPortTuning.plan.max_planned_bulk_count / 8;) {
    Demand& demand = *entries_[index].second;
    if (!IsBulk(demand.spec_) || bulk_demands_.at(demand.spec_.owner_uid).standby.empty()) continue;
    Remove(demand);
    Add(demand);
    ++rotated_count;
  }
}

std::unique_ptr<CongestionControl> PortPlanner::CreateCongestionControl() {
  return std::make_unique<CongestionControl>(services_.options, side_, services_.now,
                                             services_.timers, meters_.congestion);
}

void PortPlanner::CountUserLoad(Demand& demand, PortWork total, PortWork service) {
  if (IsBulk(demand.spec_) ||
      (total == demand.counted_total_ && service == demand.counted_service_))
    return;
  const double weight = demand.counted_total_ == PortWork{} ? demand.spec_.weight : 0;
  const auto take_increase = [&](PortWork& counted, PortWork work) {
    return capacity_.GetTime(work) - capacity_.GetTime(std::exchange(counted, work));
  };
  user_loads_.NoteQuery(demand.spec_.owner_uid, take_increase(demand.counted_total_, total),
                        take_increase(demand.counted_service_, service), weight);
}

// A demotion is final, so a bulk coflow must not be demoted for a brief drop of the capacity.
void PortPlanner::UpdateSustainedShare() {
  const PortWork work = PortWork{services_.options.mtu, 1} * 1000;
  const double share =
      std::chrono::duration<double>(capacity_.GetLinkTime(work)) / capacity_.GetTime(work);
  const Duration elapsed = std::min(services_.now - std::exchange(sustained_time_, services_.now),
                                    kPortTuning.plan.max_sustained_step);
  sustained_share_ =
      std::max(share, sustained_share_ / (1 + elapsed / kPortTuning.plan.sustained_window));
}

PortJob PortPlanner::DescribeJob(Demand& demand) {
  const DemandSize size = demand.MeasureSize();
  const DemandTerms& terms = demand.terms_;
  CountUserLoad(demand, size.total, size.total - size.remaining);
  const PortUser& user = user_loads_.GetUser(demand.spec_.owner_uid);
  const bool is_bulk = IsBulk(demand.spec_);
  const auto get_time = [&](PortWork work) {
    return is_bulk ? Scale(capacity_.GetLinkTime(work), 1 / sustained_share_)
                   : capacity_.GetTime(work);
  };
  const DrainMeter* drain = is_bulk ? nullptr : size.drain;
  return {.key = demand.key_,
          .spec = &demand.spec_,
          .deadline =
              terms.deadline - std::max(terms.completion_delay,
                                        drain != nullptr ? drain->GetBacklogTime() : Duration()),
          .decision_deadline = terms.decision_deadline,
          .flow_count = size.flow_count,
          .total_work = get_time(size.total),
          .remaining_work = get_time(size.remaining),
          .announced_work = get_time(size.remaining - size.estimated),
          .status = std::min(terms.status, Status::kDemoted),
          .has_silent_peers = size.has_silent_peers,
          .is_blocked = size.is_blocked,
          .drain_work = drain != nullptr ? drain->GetTime(size.remaining.wire_bytes) : Duration(),
          .user = &user,
          .max_user_share = is_bulk ? user_loads_.ComputeMaxShare(user) : 1,
          .has_guaranteed_share = terms.has_guaranteed_share};
}

void PortPlanner::ApplyJob(Demand& demand, const PortJob& job) {
  if (demand.service_class_ != job.service_class || demand.order_ != job.order) {
    demand.service_class_ = job.service_class;
    demand.order_ = job.order;
    demand.HandleScheduleChange();
  }
  if (job.service_class == ServiceClass::kDeadline) planned_time_ += job.remaining_work;
  const bool proposes_admission = job.propose_admission && job.decision_deadline != kNever;
  if (job.status != Status::kPending || !(job.propose_demotion || proposes_admission)) return;
  Proposal proposal{.key = job.key,
                    .status = job.propose_demotion ? Status::kDemoted : Status::kAdmitted,
                    .cause = {.host = GetHost(), .side = side_}};
  if (proposal.status <= demand.proposed_status_) return;
  demand.proposed_status_ = proposal.status;
  if (job.propose_demotion) {
    proposal.cause.competitors = ListCompetitors(job);
    proposal.cause.bottleneck = job.drain_work > job.remaining_work
                                    ? Bottleneck::kDisk
                                    : capacity_.GetBottleneck(demand.MeasureSize().remaining);
  }
  demand.proposals_.push_back(std::move(proposal));
}

void PortPlanner::PlanIfDue() {
  meters_.fabric.SetPortBusy(side_, !demands_.empty());
  if (demands_.empty() || !(has_change_ || has_progress_)) return;
  if (services_.now < next_plan_time_ &&
      !(has_change_ && demands_.size() <= kPortTuning.plan.cheap_plan_size)) {
    if (has_change_) timer_.SetIfEarlier(next_plan_time_);
    return;
  }
  has_change_ = has_progress_ = false;
  next_plan_time_ = services_.now + kPortTuning.plan.min_plan_interval +
                    kPortTuning.plan.plan_interval_per_coflow * demands_.size();

  user_loads_.Decay();
  UpdateSustainedShare();
  entries_.clear();
  for (Demand* demand : demands_) entries_.emplace_back(DescribeJob(*demand), demand);
  std::ranges::sort(entries_, {}, [](const auto& entry) {
    return std::pair(entry.first.deadline, entry.first.key);
  });
  jobs_.clear();
  const double overload_level = side_ == PortSide::kIngress ? meters_.fabric.GetOverloadLevel() : 0;
  for (const auto& entry : entries_) {
    jobs_.emplace_back(entry.first).uplink_overload_level = overload_level;
  }
  const PortPlan plan = policy_.PlanPort(services_.options.host, side_, services_.now, jobs_);
  planned_time_ = {};
  protected_share_ = plan.protected_share;
  bulk_throttle_.SetRequiredShare(ComputeRequiredBulkShare());
  for (size_t index = 0; index < jobs_.size(); ++index) {
    Demand& demand = *entries_[index].second;
    ApplyJob(demand, jobs_[index]);
    demands_[index] = &demand;
  }
  std::ranges::sort(demands_, {}, [](const Demand* demand) {
    return std::pair(demand->service_class_, demand->order_);
  });
  if (plan.expiry == kNever) {
    timer_.Stop();
  } else if (plan.is_expiry_lazy) {
    timer_.SetLazily(std::max(plan.expiry, services_.now + kMinPlanExpiry));
  } else {
    timer_.Set(std::max(plan.expiry, services_.now + kMinPlanExpiry));
  }
  if (demands_.size() < kPortTuning.plan.max_planned_bulk_count) return;
  RotateBulk();
  timer_.SetIfEarlier(services_.now + kPortTuning.plan.bulk_rotation_interval);
}

double PortPlanner::ComputeRequiredBulkShare() const {
  double share = 0;
  double late_share = 0;
  for (const PortJob& job : jobs_) {
    if (job.has_guaranteed_share) share += job.remaining_work / kPortTuning.repair_time;
    if (!IsBulk(*job.spec) || job.has_guaranteed_share) continue;
    if (job.service_class == ServiceClass::kScavenger) {
      const std::chrono::duration<double> time = job.spec->timeout * kPortTuning.bulk_finish_share;
      if (job.spec->finish_late) late_share += job.total_work * sustained_share_ / time;
      continue;
    }
    const std::chrono::duration<double> time_left =
        job.deadline - services_.now - Scale(job.spec->timeout, 1 - kPortTuning.bulk_finish_share);
    // The last bytes of a coflow take a few turns.
    share += job.remaining_work * sustained_share_ /
             std::max<std::chrono::duration<double>>(time_left, job.spec->timeout / 100);
  }
  // A coflow can be late because its timeout was impossible, and must not then take the queries'
  // CPU.
  return share + std::min(late_share, kPortTuning.initial_bulk_share);
}

std::vector<CoflowId> PortPlanner::ListCompetitors(const PortJob& job) const {
  std::vector<const PortJob*> kept;
  for (const PortJob& other : jobs_) {
    if (other.service_class <= ServiceClass::kDeadline &&
        other.spec->owner_uid == job.spec->owner_uid) {
      kept.push_back(&other);
    }
  }
  std::ranges::stable_sort(kept, std::greater(), &PortJob::remaining_work);
  std::vector<CoflowId> competitors;
  for (size_t index = 0; index < std::min<size_t>(kept.size(), 3); ++index) {
    competitors.push_back(kept[index]->spec->id);
  }
  return competitors;
}

bool PortPlanner::CheckProtectedShare() {
  if (protected_time_ <= services_.now) return true;
  share_timer_.Set(protected_time_);
  return false;
}

void PortPlanner::ChargeService(ServiceClass service_class, Duration work) {
  if (service_class == ServiceClass::kDeadline && HasQueryCredit()) query_credit_ -= work;
  if (service_class != ServiceClass::kProtected) return;
  // A port that protects no coflow itself still honours protected grants, up to half of its time.
  const double share = side_ == PortSide::kEgress ? std::max(protected_share_, 0.5)
                                                  : std::max(protected_share_, 0.01);
  query_credit_ = std::min(query_credit_ + work / kPortTuning.plan.protected_time_per_query_credit,
                           kPortTuning.plan.protected_burst);
  protected_time_ = std::max(protected_time_, services_.now - kPortTuning.plan.protected_burst) +
                    Scale(work, 1 / share);
}

}  // namespace coflow
