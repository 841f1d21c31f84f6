// The addresses behind a joiner's seeds. Names are looked up in the background, so that a silent
// name server delays no query to an address that is known.
#pragma once

#include "net/name_resolver.h"

namespace coflow {

struct SeedAddress {
  SocketAddress address;
  std::string name;  // "host:port" if the address is from a name.
};

class SeedAddresses {
 public:
  // Starts the look-ups, in `family`.
  SeedAddresses(std::vector<Endpoint> seeds, int family);

  // Looks the names up again. One that fails keeps its addresses.
  void Refresh();
  // The result of the look-ups that have ended. An address can occur more than once.
  std::vector<SeedAddress> ListAddresses();
  bool IsResolving() { return !resolver_.WaitUntilIdle(Duration::zero()); }
  // Of a failed look-up; empty if none has failed. Requires that IsResolving is false.
  [[nodiscard]] const std::string& GetErrorMessage() const { return error_message_; }

 private:
  std::vector<Endpoint> seeds_;
  std::vector<std::vector<SocketAddress>> addresses_;  // By the index in `seeds_`.
  std::string error_message_;
  NameResolver resolver_;  // Its host ids are the indexes in `seeds_`.
};

}  // namespace coflow
