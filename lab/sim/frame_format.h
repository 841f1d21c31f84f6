#pragma once

#include <string>
#include <vector>

#include "base/payload.h"

namespace coflow {

// One line for each frame of a datagram: its type, then its fields in the order of the wire format.
std::vector<std::string> FormatFrames(Bytes plaintext);

}  // namespace coflow
