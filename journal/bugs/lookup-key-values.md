# A lookup join compared keys unlike SQL

Status: fixed.

**Found** by an independent tester (a model) of the Flink connector. A probe of 9,000 characters restarted the job forever, -0.0 missed the key 0.0, and an upper-case UUID matched.

**Cause.** The key's size was checked only by the client's call, and rows were compared as boxed numbers and parsed UUIDs.

**Fix.** A probe that no key can hold matches nothing. Both zeros are equal, and a UUID compares by its text.

**Other attempts.** With `==` alone, a NaN key no longer matched itself, which `RandomTablesIT` found.

**Tests.** `SqlIT.lookupJoinComparesKeysLikeSql` fails without the fix. The reproduction passes.

**Cost.** A lookup's key is encoded once more.
