#pragma once

#include <map>

#include "base/requests.h"
#include "base/spec.h"

namespace coflow {

// Builds one page of the reply to a ListRequest from several tables that are sorted by key. The
// page ends at the first key that one of them did not reach.
class CoflowListing {
 public:
  CoflowListing(const ListRequest& request, uint32_t uid) : request_(request), uid_(uid) {}

  [[nodiscard]] bool IsRunningOnly() const { return request_.filter.is_running_only; }

  // Calls `visit` with the key, or with the key and the value, of the page's entries of `table`.
  template <typename Table, typename Visitor>
  void VisitTable(const Table& table, Visitor visit) {
    size_t count = 0;
    for (auto entry = table.lower_bound(request_.first_key); entry != table.end(); ++entry) {
      if constexpr (requires { entry->second; }) {
        if (!CheckPageRoom(entry->first, ++count)) return;
        visit(entry->first, entry->second);
      } else {
        if (!CheckPageRoom(*entry, ++count)) return;
        visit(*entry);
      }
    }
  }

  // The coflow's report, which the tables share; null if the request excludes the coflow.
  CoflowReport* AddReport(CoflowKey key, const CoflowSpec& spec) {
    const CoflowFilter& filter = request_.filter;
    if ((uid_ != 0 && uid_ != spec.owner_uid) || filter.id.value_or(spec.id) != spec.id ||
        filter.owner_uid.value_or(spec.owner_uid) != spec.owner_uid) {
      return nullptr;
    }
    return &reports_.try_emplace(key, CoflowReport{.spec = spec}).first->second;
  }

  ReportList TakePage() {
    ReportList page{.next_key = end_key_};
    for (auto& [key, report] : reports_) {
      if ((!end_key_ || key < *end_key_) && report.age >= request_.filter.min_age) {
        page.reports.push_back(std::move(report));
      }
    }
    return page;
  }

 private:
  static constexpr size_t kMaxPageEntryCount = 256;

  bool CheckPageRoom(CoflowKey key, size_t count) {
    if (end_key_ && key >= *end_key_) return false;
    if (count > kMaxPageEntryCount) end_key_ = key;
    return count <= kMaxPageEntryCount;
  }

  ListRequest request_;
  uint32_t uid_;
  std::optional<CoflowKey> end_key_;
  std::map<CoflowKey, CoflowReport> reports_;
};

}  // namespace coflow
