# After a restart, idempotency keys stop expiring

Status: fixed.

An independent tester (a model) of storage found it. At 75% of the limit of keys, one graceful restart made 52,000 of 384,000 keyed writes fail.

The ages of keys were local to a process, so a restart or a snapshot counted all keys as just used, and the table needed twice its size. Storing the ages would not suffice, because replayed entries would still count as new.
Entries with keys now carry a clock that each leader continues with its monotonic clock, and the state stores about 64 samples of it. It never runs fast and uses no wall clock.

`ExpiryScenarioTest.keysExpireOnTimeAfterRollingRestart` fails on build 4e0750cc, with one node and with three. In the reproduction, none of the 384,000 writes fails.

The cost is about 5 B in each entry with keys, and 1 KiB in the state. Sessions still restart their timeouts, which matters only above 50,000 new clients of one bucket within a timeout.
