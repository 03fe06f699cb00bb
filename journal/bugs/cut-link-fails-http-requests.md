# With one link cut, its two nodes fail HTTP requests for each other's buckets

Status: fixed.

- **Found by** an independent tester (a model) of the core. Build 4e0750cc has it too.
- **Symptom:** With the link between nodes 1 and 3 cut, HTTP requests to either for a bucket that the other leads waited 30 s. Lookups then got status 503, and writes 504. Node 2 and the Java client served all buckets. No answer was wrong.
- **Cause:** The gateway is a Java client on its node's machine, and reached a leader only directly. Only calls to the controller had a relay.
- **Rejected:** Moving every leader to a node that both reach would put all leaders of a three-node cluster on one node.
- **Wrong guess:** that a relay needs a protocol for the caller's identity. The gateway already has a node's credentials, so another node can pass its frames on unread.
- **Fix:** When its connections to a node have had no answer for a second, the gateway pings that node directly and through a random peer. It uses the peer if only that works, and tries the direct link again every 7 s.
- **Tests:** `OpenBugScenarioTest.gatewayServesEveryBucketWhileOneLinkIsCut` and `RelayTest`. In one run on three processes in network namespaces, 24 clients wrote and read through a cut of 22 s. None failed or read a stale row, the slowest request took 3.2 s, and a stream was complete. That run had no TLS.
- **Limits:** Relayed bytes bypass the relay's [send window](../send-window.md). A route whose round trip with a handshake exceeds a second is not used.
