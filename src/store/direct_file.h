#pragma once

#include "store/file_system.h"

namespace coflow {

// Turns writes of any alignment into File::WriteUncached of whole blocks, which costs a busy log
// about half the CPU time of the page cache. See journal/direct-log-writes.md.
//
// It suits appending only: a write also zeroes the rest of its last block, and may extend the file
// that far. While the result lives, nothing else may write to the file.
FileRef WrapForDirectAppends(FileRef file);

}  // namespace coflow
