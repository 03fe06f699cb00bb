# A restarted node's cold code

**Problem.** After a node's restart, lookup p99 was 6 to 19 ms for 30 s, in one run during which the host also took CPU time. On small nodes the JIT compiler
takes a third of the CPU for minutes.

One run of the reference workload at 100,000 writes/s, on 2 million keys and an otherwise idle machine. The same node was killed and restarted ten times, with
the options below in rotation. Each has two trials or one, not three. Leadership returns 10 to 20 s after the kill. "Worst" is the highest lookup p99 of a
5-second window from 10 s after the kill on; the histogram's buckets are 12% wide.

| Option | Worst, ms | Lookup p99.9 of the trial, ms | Compiler's CPU time | Result |
|---|---|---|---|---|
| None, for 40 s | 1.9; 6.8 with 4% of the CPU time stolen | 7.7; 9.7 | 13.9; 15.4 s | |
| Ahead-of-time cache with method profiles | 5.4; 1.7 | 9.7; 7.7 | 14.3; 15.0 s | No gain |
| Compiler threads in the background class | 15; 3.4 | 24; 4.8 | 15.0; 13.5 s | No gain |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 5.4 | 13 | 9.4 s | Not adopted: its cost in compiled code was not measured |
| Leadership returns over 50 s, for 75 s | 1.7 | 3.0 | 18.0 s | Kept |
| The same, with background compiler threads | 2.4; 2.1 | 4.3; 3.4 | 17.9; 16.7 s | |

On a quiet machine the problem was smaller than reported: one window, in which the node takes a third of the lookups at once. That window exceeded 3 ms in five
of the seven trials without the ramp, and in none of the three with it. The longer trials dilute their p99.9, so that column overstates the gain.

The existing delay of 10 s was meant to warm the node as a follower, but a follower never runs evaluation or lookups. Now 1 in 32 buckets returns
first, and the share doubles every 10 s. An idle cluster has nothing to compile with, so there all return at once.

The cache (55 MB) was trained on the same workload, which is its best case. JDK 25 stores profiles but no code, so the compiler's work stays the same. It
would also have added a cluster under load to each build.

The compiler's share on small nodes is not fixed. With nodes of 2 cores on a busy machine, one trial each, it took 21 s of the first 43 by default, 19 s in the background class, 16 s with
the cache, 15 s with five times the thresholds of the last tier, and 11 s with the inlining limits above.
