#include "core/port/demand.h"

#include "core/port/port_planner.h"

namespace coflow {

Demand::~Demand() { planner_.Remove(*this); }

void Demand::Schedule(const CoflowSpec& spec, DemandTerms terms) {
  if (!IsTerminal(terms.status)) terms.status = std::max(terms.status, terms_.status);
  if (is_scheduled_ && terms == terms_) return;
  spec_ = spec;
  terms_ = terms;
  // This position holds until the next plan.
  if (!std::exchange(is_scheduled_, true)) {
    service_class_ = IsBulk(spec) ? ServiceClass::kBulk : ServiceClass::kDeadline;
    order_ = terms.deadline.time_since_epoch().count();
  }
  if (HasDemotedPriority(terms.status))
    service_class_ = std::max(service_class_, ServiceClass::kDemoted);
  UpdatePlanner();
  HandleScheduleChange();
}

void Demand::Unschedule() {
  if (!std::exchange(is_scheduled_, false)) return;
  UpdatePlanner();
  HandleScheduleChange();
}

void Demand::MergeStatus(Status status) {
  if (status <= terms_.status) return;
  DemandTerms terms = terms_;
  terms.status = status;
  if (is_scheduled_) return Schedule(spec_, terms);
  terms_ = terms;
}

void Demand::SetHasWork(bool has_work) {
  has_work_ = has_work;
  UpdatePlanner();
}

void Demand::UpdatePlanner() {
  if (is_scheduled_ && has_work_) {
    planner_.Add(*this);
  } else {
    planner_.Remove(*this);
  }
}

CongestionControl* Demand::FindCongestionControl(HostId peer) {
  if (!IsBulk(spec_) || peer == planner_.GetHost()) return nullptr;
  if (!congestion_) congestion_ = planner_.CreateCongestionControl();
  return congestion_.get();
}

}  // namespace coflow
