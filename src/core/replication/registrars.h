// Keeps an owner with a new directory out of a history that `coflow recover` has superseded, whose
// voters may not know of that.
//
// The set records *registrars*: the directories of the voters and of the next hosts that respond.
// No cluster file changes them. A recovery stores its first set on half of those hosts, each of
// which then shows that set, has another directory, or is silent. So if more than half of the
// recorded directories respond, and none shows a later history, there has been no recovery.
//
// A recovery does not wait for the hosts in removed_host_ids, which may return all the same. They
// have then restarted. So a coordinator is *uninterrupted* if it is the named owner, or if a host
// has been running since it stored the ballot of an uninterrupted one. Any other allows one fewer
// missing registrar than the proof does, and becomes uninterrupted if it meets that. See
// journal/registrars.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "wire/witness_frames.h"

namespace coflow {

using Registrars = std::vector<Registrar>;
using RegistrarPredicate = absl::FunctionRef<bool(const Registrar&)>;

// Adds `host` unless the list is full or has it. Release 0.6.0 reports a `directory_id` of 0.
void AddRegistrar(Registrars& registrars, HostId host, DirectoryId directory_id);
// Null if `host` is none of `registrars`.
const Registrar* FindRegistrar(const Registrars& registrars, HostId host);
bool HasDirectory(const Registrar& registrar, DirectoryId directory_id);

// These return the hosts for which `predicate` is false, or none if those are few enough...
// ...to start a recovered history;
std::vector<HostId> ListRegistrarsMissingForRecovery(const Registrars& registrars,
                                                     const Membership& membership,
                                                     RegistrarPredicate predicate);
// ...to rule one out.
std::vector<HostId> ListRegistrarsMissingForTakeover(const Registrars& registrars,
                                                     bool is_uninterrupted,
                                                     RegistrarPredicate predicate);

}  // namespace coflow
