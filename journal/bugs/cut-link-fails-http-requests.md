# With one link cut, its two nodes fail HTTP requests for each other's buckets

Status: open.

- **Found by** an independent tester (a model) of the core. Build 4e0750cc has it too.
- **Symptom:** With the link between nodes 1 and 3 cut, HTTP requests to either for a bucket that the other leads waited 30 s. Lookups then got status 503, and writes 504. Node 2 and the Java client served all buckets. No answer was wrong.
- **Cause:** The gateway is a Java client on its node's machine, and reaches a leader only directly. Only calls to the controller have a relay.
- **Possible fixes, not attempted:** Moving every leader to a node that both reach would put all leaders of a three-node cluster on one node. A relay for writes, lookups and streams needs a new protocol that carries the caller's identity and the request's age.
- **Test:** `OpenBugScenarioTest.gatewayServesEveryBucketWhileOneLinkIsCut` is expected to fail.
