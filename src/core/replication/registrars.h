// Keeps an owner with a new directory out of a history that `coflow recover` has superseded, whose
// voters may not know of that.
//
// The set records *registrars*: the directories of the voters and of the next hosts that respond.
// No cluster file changes them. A recovery stores its first set on half of those hosts, each of
// which then shows that set, has another directory, or is silent. So if more than half of the
// recorded directories respond, and none shows a later history, there has been no recovery.
//
// A recovery does not wait for the hosts in removed_host_ids. As a margin for a wrong declaration,
// even fewer registrars may be missing than that proof allows. See journal/registrars.md.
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
// ...to rule one out, with the margin.
std::vector<HostId> ListRegistrarsMissingForTakeover(const Registrars& registrars,
                                                     RegistrarPredicate predicate);

// Whether a deputy may replace `registrars`. More than half must respond now. The margin applies
// only to those that it has never heard, so that it survives any sequence of single losses.
bool CanDeputyReplaceRegistrars(const Registrars& registrars, RegistrarPredicate is_responding,
                                RegistrarPredicate has_responded);

}  // namespace coflow
