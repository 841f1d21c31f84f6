#include "core/replication/witness_link.h"

namespace coflow {
namespace {

constexpr size_t kScanRangeFactCount = 64;

}  // namespace

WitnessLink::WitnessLink(const Coordination& coordination, HostId peer)
    : host(peer),
      stream(coordination.services, coordination.transmitter, coordination.peers, coordination.log,
             coordination.table, coordination.owner, peer),
      coordination_(coordination),
      open_retry_(coordination.peers, [this] { SendOpen(); }),
      scan_retry_(coordination.peers, [this] {
        // Of the responses, only a page can exceed a path's MTU.
        if (scan_retry_.GetAttemptCount() > 2) coordination_.peers.CheckPathMtu(host);
        SendScan();
      }) {}

bool WitnessLink::HasStoredSet() const {
  return state != WitnessState::kOpening && stored_set_version_ == coordination_.witnesses.version;
}

bool WitnessLink::IsFilled() const {
  return state == WitnessState::kScanned && stream.GetDurableIndex() >= fill_index_;
}

bool WitnessLink::IsWaiting() const {
  return needs_state_ || state == WitnessState::kScanning || stream.GetQueueLength() > 0;
}

// Each reading is uncertain by its round trip, so two that are close in time bound nothing.
double WitnessLink::BoundClockLagRate() const {
  const Duration lag = max_first_offset_ - clock_offset;
  const Duration interval = clock_offset_time_ - first_reading_time_;
  if (lag >= Scale(interval, kClockRateTolerance)) return kClockRateTolerance;
  return lag <= 0s ? 0 : std::chrono::duration<double>(lag) / interval;
}

Time WitnessLink::ConvertTime(Time time, Time now) const {
  if (time <= now) return time + clock_offset;
  return time + clock_offset - Scale(time - clock_offset_time_, BoundClockLagRate());
}

void WitnessLink::Open(bool with_session) {
  SetState(state, WitnessState::kOpening);
  needs_session = with_session;
  request_id = coordination_.services.random();
  request_time = coordination_.services.now;
  scan_cursor = {};
  differences.clear();
  scan_retry_.Stop();
  stream.StartSession(0);
  RequestState();
}

void WitnessLink::RequestState() {
  needs_state_ = true;
  AwaitResponse(open_retry_, coordination_.log.GetSyncLatency());
  SendOpen();
}

void WitnessLink::RepeatRequests() {
  const Time now = coordination_.services.now;
  if (now < repeat_time_ + coordination_.peers.GetMinRepeatInterval(host)) return;
  repeat_time_ = now;
  if (needs_state_) RequestState();
  if (state == WitnessState::kScanning) RequestPage();
}

void WitnessLink::StopRetries() {
  open_retry_.Stop();
  scan_retry_.Stop();
}

void WitnessLink::ResumeRetries() {
  if (needs_state_ && !open_retry_.IsRunning()) RequestState();
  if (state == WitnessState::kScanning && !scan_retry_.IsRunning()) RequestPage();
}

void WitnessLink::AwaitResponse(Retry& retry, Duration sync_time) {
  const Duration urgent_time = GetWitnessTickInterval(coordination_.services.options);
  retry.AwaitAnswer(host, coordination_.transmitter.GetRtt().GetRetransmissionTimeout() + sync_time,
                    Urgency{request_time + urgent_time});
}

void WitnessLink::SendOpen() {
  coordination_.transmitter.Post(host, WitnessOpenFrame{.owner = coordination_.owner,
                                                        .request_id = request_id,
                                                        .ballot = coordination_.ballot,
                                                        .witnesses = coordination_.witnesses,
                                                        .needs_session = needs_session,
                                                        .is_irreplaceable = is_irreplaceable});
}

void WitnessLink::RequestPage() {
  AwaitResponse(scan_retry_, 0s);
  SendScan();
}

void WitnessLink::SendScan() {
  const FactTable::Map& facts = coordination_.table.GetFacts();
  auto last = facts.lower_bound(scan_cursor);
  for (size_t count = 0; count < kScanRangeFactCount && last != facts.end(); ++count) ++last;
  const FactId end = last == facts.end() ? kEndFactId : last->first;
  coordination_.transmitter.Post(
      host, WitnessScanFrame{coordination_.owner, stream.GetSession(), scan_cursor, end,
                             coordination_.table.ComputeDigest(scan_cursor, end)});
}

bool WitnessLink::HandleState(const WitnessStateFrame& frame) {
  if (state != WitnessState::kOpening &&
      (frame.session != stream.GetSession() || frame.directory_id != directory_id)) {
    Open(needs_session);  // The host has restarted.
    return false;
  }
  has_voted = true;
  is_draining = frame.is_draining;
  may_erase_facts = frame.may_erase_facts;
  is_leaving = frame.is_leaving;
  directory_id = frame.directory_id;
  stored_set_version_ = state == WitnessState::kOpening
                            ? frame.witnesses.version
                            : std::max(stored_set_version_, frame.witnesses.version);
  if (stream.GetQueueLength() == 0) silent_tick_count = 0;
  if (stored_set_version_ >= coordination_.witnesses.version) {
    needs_state_ = false;
    open_retry_.Stop();
  }
  if (state == WitnessState::kVoted) {
    clock_offset_time_ = coordination_.services.now;
    clock_offset = frame.clock.time - clock_offset_time_;
  }
  if (state != WitnessState::kOpening) return false;
  response = frame;
  has_watermark = frame.watermark != FactVersion{};
  first_reading_time_ = clock_offset_time_ = coordination_.services.now;
  clock_offset = frame.clock.time - clock_offset_time_;
  max_first_offset_ = frame.clock.time - request_time;
  SetState(state, frame.session != 0 ? WitnessState::kScanning : WitnessState::kVoted);
  if (!HasSession()) return false;
  stream.StartSession(frame.session);
  RequestPage();
  return true;
}

void WitnessLink::HandleAck(const WitnessAckFrame& frame) {
  if (!HasSession() || frame.session != stream.GetSession()) return;
  if (frame.result == WriteResult::kNoSession) return Open(needs_session);
  clock_offset_time_ = coordination_.services.now;
  clock_offset = frame.time - clock_offset_time_;
  silent_tick_count = 0;
  stream.HandleAck(frame);
}

std::optional<std::vector<FactChange>> WitnessLink::HandlePage(const WitnessPageFrame& frame) {
  if (state != WitnessState::kScanning || frame.session != stream.GetSession() ||
      frame.begin != scan_cursor) {
    return std::nullopt;
  }
  silent_tick_count = 0;
  if (frame.facts) RecordDifferences(frame, *frame.facts);
  scan_cursor = frame.end;
  if (frame.end != kEndFactId) {
    RequestPage();
    return std::nullopt;
  }
  scan_retry_.Stop();
  SetState(state, WitnessState::kScanned);
  was_scanned = true;
  std::vector<FactChange> changes;
  for (const auto& [id, change] : std::exchange(differences, {})) changes.push_back(change);
  SortChanges(changes);
  return changes;
}

void WitnessLink::RecordDifferences(const WitnessPageFrame& page, const std::vector<Fact>& facts) {
  for (const Fact& fact : facts) {
    if (!fact.value.empty())
      differences[fact.id] = {fact.id, fact.version, MemoryPayload::Copy(fact.value)};
  }
  const FactTable::Map& own_facts = coordination_.table.GetFacts();
  for (auto own = own_facts.lower_bound(page.begin);
       own != own_facts.end() && own->first < page.end; ++own) {
    const auto [other, is_absent] = differences.try_emplace(own->first, FactChange{own->first});
    if (!is_absent && other->second.version == own->second.version) differences.erase(other);
  }
}

}  // namespace coflow
