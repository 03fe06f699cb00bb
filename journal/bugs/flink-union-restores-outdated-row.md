# After a lost retraction, a delete restores an outdated row of a Flink union

Status: fixed. Outcome: refused.

Each cause of a lost retraction is refused: a state TTL, a temporal or lookup join, and a filter on the time. See [plan admission](../flink-plan-admission.md), `RetractionIT.unionOfLookupJoinsIsRefused` and `PlanAdmissionIT.refusesStateTtlOfHint`.

The rest of this file describes release 0.3.0.

**Found** by an independent tester (a model) of the Flink fixes. A union or statement set had a lookup join or a filter on the time. A row was updated after its match was deleted or after it had expired, and was then deleted. The sink returned to the value from before the update.

**Cause.** The update's retraction [is lost](flink-nondeterministic-filter-loses-retractions.md), so `UnionRows` has two rows of the branch, and the delete removes one. With no or `AT_LEAST_ONCE` checkpoints, this was a regression of the [fix for reordered updates](flink-union-of-joins-loses-updated-rows.md), before which the new row replaced the old one.

**Fix.** In those modes, a new row again replaces the older ones, unless its branch has a regular join, aggregate or Top-N, which can reorder an update. If such a branch can also lose a retraction, each retraction removes the older rows, with or without a restore.

**Cost.** A branch of the second kind, or one with a temporal join, [can lose a reordered row](flink-resumed-union-of-joins-loses-rows.md).

**Open part.** It precedes the regression, and no fix was run. With exactly-once checkpoints, a branch can have several valid rows of a key, which the sink cannot tell from an outdated one. With `ON CONFLICT`, the materializer holds the rows.

**Open regression.** Another independent tester (a model) showed the same without checkpoints for a join, aggregate or Top-N with `table.exec.state.ttl`, and for a temporal join before a regular one. Build 4e0750cc deletes those rows. `UnionBranch.isUnstable` knows neither cause; adding them was not tried.
The fix for reordered updates stays, since without it a union of joins lost rows under an ordinary load. `UnionRowsTest.deleteRemovesRowWhoseRetractionHasExpired` is this expected failure.

**Tests.** `RetractionIT.unionDeletesRowAfterLostRetractionWithoutCheckpoints` failed without the fix. `UnionRowsTest.unstableJoinKeepsReorderedUpdateAndRemovesOutdatedRow` covers the second kind of branch. `RetractionIT.unionDeletesRowAfterLostRetractionWithCheckpoints` is the expected failure.
