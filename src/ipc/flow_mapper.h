// Maps the files of a Read's flows. A process has at most vm.max_map_count mappings, so near that
// limit the flows are copied to spool files instead, and each of those is mapped once.
#pragma once

#include "ipc/file_payload.h"

namespace coflow::ipc {

class FlowMapper {
 public:
  // Three quarters of vm.max_map_count.
  static uint64_t GetDefaultMappingLimit();

  // Like MapFile. It copies the file, and so blocks, if the flows of this process already have
  // `mapping_limit` mappings.
  Result<PayloadRef> MapFlow(int file, uint64_t size,
                             uint64_t mapping_limit = GetDefaultMappingLimit());

 private:
  Result<PayloadRef> MapCopy(int file, uint64_t size);

  SourceFileRef spool_file_;
  PayloadRef spool_mapping_;
};

}  // namespace coflow::ipc
