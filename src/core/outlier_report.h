// An entry of the OutlierTable, as an operator sees it.
#pragma once

#include "coflow/types.h"

namespace coflow {

// One version of a service.
struct ServiceIdentity {
  uint32_t owner_uid = 0;
  std::string name;
  std::string version;
};

struct OutlierReport {
  HostId host = kUnknownHost;
  bool is_service = false;  // Otherwise the whole host is the outlier.
  bool is_shared = false;   // Every lead knows of it, and not only this one.
  Duration delay{};         // By how much it is late; 0 if it does not answer, or only with errors.
};

}  // namespace coflow
