# A bucket with one replica stalled after its simulated disk had recovered

Status: fixed.

**Found by.** The simulator, in seed 9601052 on build 4e0750cc.

**Symptom.** A read by time failed, and tiering stalled, long after the last fault.

**Cause.** The simulator drew a blocking task's duration when it was queued. The disk recovered at 19.6 s, but the WAL reads queued by then stayed slow until 46.5 s. With only that queue shortened, the seed passes on the same build.

**Fix.** A task gets its duration when it starts. Queued tasks therefore also slow down when a fault begins. The server is unchanged.

**Tests.** `SimulatedProcessTest`.

**Cost.** Every seed has a new schedule.
