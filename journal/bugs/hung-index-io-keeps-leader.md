# A leader whose index fsync or index read hangs keeps its buckets

Status: fixed.

- **Found by** an independent tester (a model) of the core, with a preloaded library that blocked one node's calls on index files.
- **Symptom:** A blocked fsync stalled the leader's writes and lookups once its write buffer was full. A blocked read stalled them at once. The healthy followers never took over, and the status was healthy. Build 4e0750cc has it too.
- **Cause:** `DiskMonitor` and `ServiceChecker` timed only the WAL. Also, a lookup that waited for the disk stayed with its replica after a handover.
- **Fix:** `PendingCalls` and `AsyncReader` measure the age of single disk calls of the index, in ticks of the shard, so neither a long flush nor a pause of the process counts.
  - A read for a request is a stall from its start. Background threads have a low priority and may wait for a core inside a call, so their calls count only while the index is full and takes no put, or once they are 10 s old.
  - After 1.5 s of a stall the shard hands over, and after 3 s the status has `disk_stalled`. It hands over only to healthy followers and remains electable, so a cluster whose indexes all stall at once keeps its leaders.
  - A replica that loses leadership refuses the lookups that wait for its disk, and their clients repeat them at the next leader.
- **Test:** `IndexStallScenarioTest` runs the simulation inside a disk call. Without the measurement, all of its cases fail except the one with a pause, which guards against false alarms. Without the refusal, the two with a blocked read fail.
  The tester's script no longer reproduces either fault. Three nodes that shared two cores with ten busy loops, under writes and with pauses of 4 s, logged no handover for the index in 90 s.
- **Cost:** One queue entry for each blocking disk call, and one set entry for each prefix lookup and each lookup that misses the cache; not measured. Any handover repeats the lookups that were waiting for the disk.
  If every node's index is equally slow, the stalls are not simultaneous and leaders move. An independent tester (a model) saw 14 handovers in a minute with fsyncs of 2 s; no request failed, and the throughput was equal.
  `/ready` stays 200, since the node's logs are current.
