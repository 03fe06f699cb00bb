# A keyed write applies twice after a refused repetition

Status: fixed.

The documents contradicted each other on it, and an independent tester (a model) of recovery showed it: with the bucket's keys at their limit, one repetition was refused, and the next one applied again.

## Cause

Renewing a key took a new record, so a full table refused it, and the key expired by its last accepted use. A full WAL, a leader without an index and a bucket without a leader had the same effect.

## Fix

In a full table, a repetition gets its result and only marks the key. When the key's record expires, a new one replaces it. A leader that refuses a repetition for another reason logs that mark too.
After 20 s without a leader and without an entry, the next leader counts all keys as used.

Postponing the expiry of all later keys would have needed no mark, but one repeated key could then keep the table full forever.
A repetition that [reaches no leader](unreached-repetition-applies-twice.md) of a serving bucket still does not count.

## Tests

`ExpiryScenarioTest.repetitionThatFullWalRefusesKeepsItsKey` and `repetitionThatFailsWithoutLeaderKeepsItsKey` fail on build 4e0750cc. `SessionEpochTest` covers the full table. The reproduction passes.

## Cost

A marked key stays up to twice as long, and takes 8 B in each stored state. After an outage, a load above half of the limit can have new keys refused.
