# Why a reused id can report lost flows

The holders erase a declared host's copies after `copy_retention`. Its manifests go only once all voters agree
([K700](bugs/bug-700-outdated-declaration-erases-flows.md)), which a voter's restart delays. A new host that takes the id in between
gets the manifests and finds no copy. It raises `flows_lost`, and a `Read` fails with `data_loss`.

The simulator shows this, and it is no bug: those flows were acknowledged and never released, and no host has them. Released flows are not counted,
and a `Release` frees the others. `QuorumTest.NewHostReportsOnlyUnreleasedFlowsWhoseCopiesHaveExpired` checks that.

| Option | Result |
|---|---|
| Erase the manifests with the first copy | That is K700: one outdated cluster file would erase a live host's flows |
| Keep the copies until the manifests are gone | The manifests stay for good while there is only one voter |
| Do not count such flows | A wrong declaration would then lose flows without an alert |
