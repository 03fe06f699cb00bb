# The first start after an upgrade adopted an outdated copy of the blob store

Status: fixed.

**Found** by an independent tester (a model) of the blob store's fixes. A copy that lacked one table's newest commits took about 11,800 changes of another. The real store then counted as outdated.

**Cause.** Earlier releases wrote no [generation](outdated-store-takes-commits.md), so any store with the identity got the first one. A commit checked only its own table's parent.

**Fix.** The first generation requires the newest commit of every table that has replicas. A marker only has to exist, so that a damaged one does not stop the other tables.
The check follows the vote, so a leader that alone has the copy still hands over. Such a copy takes no commit, but without a generation the nodes still read from it, and report no outage.

**Tests.** `StoreAdoptionIT.firstGenerationRequiresCommitsOfEveryTable` fails without the fix; `StoreRequirementsTest` has the boundary cases. The reproduction passes.

**Cost.** One HEAD request per table, once. If the real store has lost both the newest marker and the head of a table before the upgrade, no table commits while the controller expects them.
