#include "core/directory/record_puller.h"

namespace coflow {
namespace {

// A page leaves in one burst, which the port buffer of its receiver must hold.
constexpr uint32_t kMaxPageBytes = 32 << 10;
constexpr uint32_t kMinPageBytes = 1 << 10;
constexpr Duration kMinPageTimeout = 40ms;
constexpr int kMaxPageTimeoutCount = 4;
constexpr int kMaxPageRetryCount = 16;

}  // namespace

void RecordPuller::StartPull(HostId source, BucketSet buckets, bool accepts_lost_records) {
  ++services_.metrics.directory_pulls;
  source_ = source;
  query_ = {query_.request_id, buckets, 0, kMaxPageBytes, accepts_lost_records};
  retry_count_ = timeout_count_ = 0;
  SendQuery();
}

void RecordPuller::SendQuery() {
  query_.request_id = query_.request_id % (kProbeId - 1) + 1;
  frame_count_ = 0;
  transport_.PostFrame(source_, query_);
  const Duration timeout =
      std::max(kMinPageTimeout, transmitter_.GetRtt().GetRetransmissionTimeout());
  timer_.Set(services_.now + timeout * (1 << timeout_count_));
}

void RecordPuller::RetryPage() {
  if (++retry_count_ > kMaxPageRetryCount) return EndPull(PullResult::kFailed);
  query_.page_bytes = std::max(query_.page_bytes / 2, kMinPageBytes);
  SendQuery();
}

void RecordPuller::HandleTimeout() {
  ++timeout_count_ > kMaxPageTimeoutCount ? EndPull(PullResult::kFailed) : RetryPage();
}

void RecordPuller::EndPull(PullResult result) {
  timer_.Stop();
  on_end_(result);
}

void RecordPuller::HandlePage(HostId peer, const RecordPageFrame& frame) {
  if (!IsPulling() || peer != source_ || frame.request_id != query_.request_id) return;
  if (frame.frame_count != frame_count_) return RetryPage();
  if (!frame.next_host)
    return EndPull(frame.is_loaded ? PullResult::kComplete : PullResult::kSourceNotLoaded);
  query_.first_host = *frame.next_host;
  query_.page_bytes = std::min(query_.page_bytes + 2 * kMinPageBytes, kMaxPageBytes);
  retry_count_ = 0;
  timeout_count_ = std::max(timeout_count_ - 1, 0);
  SendQuery();
}

void RecordPuller::HandleQuery(HostId peer, const RecordQueryFrame& frame,
                               const RenewalTable& renewals, bool is_loaded,
                               bool awaits_silent_hosts) {
  const size_t page_bytes = std::clamp(frame.page_bytes, kMinPageBytes, kMaxPageBytes);
  // A smaller page follows a loss, whose cause may be the MTU of the path.
  const RecordOptions options{.request_id = frame.request_id,
                              .may_fill_datagrams = page_bytes == kMaxPageBytes,
                              .includes_lost_bytes = frame.accepts_lost_records};
  RecordTransport::SentSize sent;
  const RenewalTable::Entries& entries = renewals.GetEntries();
  auto entry = frame.accepts_lost_records ? entries.lower_bound(frame.first_host) : entries.end();
  const auto post_entry = [&] {
    transport_.PostRenewals(peer, entry->first, entry->second, sent, options);
    ++entry;
  };
  // A host can have an entry and no record, because a load does not bring tombstones.
  const auto has_entry_before = [&](std::optional<HostId> host) {
    return entry != entries.end() && (!host || RecordStore::HostLess()(entry->first, *host));
  };
  const auto post_entries_before = [&](std::optional<HostId> host) {
    while (has_entry_before(host) && sent.byte_count < page_bytes) post_entry();
  };
  std::optional<HostId> next_host = store_.VisitRecords(
      frame.buckets, frame.first_host, [&](HostId host, const StoredRecord& record) {
        post_entries_before(host);
        if (sent.byte_count >= page_bytes) return false;
        transport_.PostRecord(peer, host, record, sent, options);
        if (entry != entries.end() && entry->first == host) post_entry();
        return true;
      });
  post_entries_before(next_host);
  if (has_entry_before(next_host)) next_host = entry->first;
  transport_.PostFrame(
      peer, RecordPageFrame{frame.request_id, static_cast<uint32_t>(sent.frame_count), next_host,
                            is_loaded, awaits_silent_hosts});
}

}  // namespace coflow
