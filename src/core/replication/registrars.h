// Keeps an owner with a new directory out of a history that `coflow recover` has superseded, whose
// voters may not know of that.
//
// The set records *registrars*: the directories of the voters and of the next hosts that respond.
// No cluster file changes them. A recovery stores its first set on half of those hosts, each of
// which then shows that set, has another directory, or is silent. So if more than half of the
// recorded directories respond, and none shows a later history, there has been no recovery.
//
// A recovery that cannot reach half of them, or may not know their latest list, can leave its
// evidence only in the cluster file. It requires a new `recovery_id` there, which its sets list,
// and the owner resumes no set without the id in its file. See journal/registrars.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/replication/witness_set.h"

namespace coflow {

using Registrars = std::vector<Registrar>;
using RegistrarPredicate = absl::FunctionRef<bool(const Registrar&)>;

Registrar MakeRegistrar(HostId host, DirectoryId directory_id);
// Adds `host` unless the list is full or has it. Release 0.6.0 reports a `directory_id` of 0.
void AddRegistrar(Registrars& registrars, HostId host, DirectoryId directory_id);
// Null if `host` is none of `registrars`.
const Registrar* FindRegistrar(const Registrars& registrars, HostId host);
bool HasDirectory(const Registrar& registrar, DirectoryId directory_id);

// Whatever their order and their directories.
bool HaveSameHosts(const Registrars& registrars, const Registrars& other);

// The hosts for which `predicate` is false, or none if the others are a quorum. A recovery tells a
// write quorum, and a read quorum rules one out.
std::vector<HostId> ListMissingRegistrars(Quorum quorum, const Registrars& registrars,
                                          RegistrarPredicate predicate);

// Whether `recovered_set` relies on its lists of registrars, and the newest list of `stored_set` is
// none of them. A host with `stored_set` must then not count as told, because a deputy may have
// replaced the registrars since the recovery's search.
bool HasUnknownRegistrars(const WitnessSet& stored_set, const WitnessSet& recovered_set);

}  // namespace coflow
