# Tracing a request's stages

**Problem.** Four limits bind the main job in turn, and each earlier change was judged by CPU time while another limit was binding. The only way to see what a slow
request had waited for was a throwaway patch. Operators had one histogram per node, which began at the bucket and ended before the reply.

| Question | Choice | Alternatives |
|---|---|---|
| Where do the stages meet? | The server returns durations to the client, which adds its own. What remains of the round trip is the network's. | Histograms of each stage on the server cannot say what the slowest 1% waited for, and miss the time in the client and in sockets. Timestamps would need clocks that agree. |
| Who chooses the requests? | Both: a shard samples one in 64 for its metrics, and a caller asks for its own. | With callers alone, the metrics would follow whoever asks, such as HTTP. Tracing all requests needs an object and about six clock reads each. |
| How does a request ask? | One bit of its tag | A field in both request headers would cost every request a byte. |
| How does the trace reach the buckets? | A traced request has its own `Responder` | A parameter would have changed every method on the path. |
| When is the reply's stage known? | The traces leave in a small frame just before the results | Patching them into the results' frame needs fields of fixed width. |
| How are processes merged? | Sums of stages by bin of total latency, 5% wide | Keeping every trace grows with the run. |
| How does `bench` get CPU time from other machines? | An RPC that reads `/proc/self/task` | `/metrics` needs each node's HTTP port, and the JVM's own thread times lack the compiler, the collector and the run queue. |

**What it cannot tell.** `network` includes the time that a frame lies in a socket while the shard is busy, since the node reads no kernel timestamps. A write's `disk_read` is the time for which
its bucket's queue waited for any row, up to the next round. The delivery of a change to a reader has no stages yet.
