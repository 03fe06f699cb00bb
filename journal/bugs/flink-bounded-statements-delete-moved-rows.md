# Two statements with a lower bound on metadata deleted moved rows

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes. Two statements of one sink had `changed_at > T`. About half of the older rows that moved between them were missing.

**Cause.** The retraction passed the bound although its row had not. The sink assumed that it could belong to the other statement, and removed that one's new row.

**Fix.** A retraction passes a lower bound on metadata whenever its row has, so it matches only its own branch, also if the bound depends on `NOW()`.
Between branches with other filters on the time, it now prefers its own branch, and matches another's row only if the columns that both select alike are equal. [The rest remains open](flink-nondeterministic-filter-loses-retractions.md).

**Test.** `UnsafeOptionsIT.unseenRowsThatMoveBetweenStatementsWithUnstableFiltersStay`.

**Cost.** None.
