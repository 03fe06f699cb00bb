# A Kafka consumer stopped when its group's coordinator changed

Status: fixed, never released.

**Found** by an independent tester (a model), in one of three runs with consumer groups while gateways and nodes were killed. A member's `poll` threw "Request parameters do not satisfy the configured policy".

**Cause.** A coordinator reads its reader's generation, and then starts the next one or commits. If another gateway's request, or a late one, came between the two, the controller refused it with `FAILED_PRECONDITION`.
The gateway reported that as `POLICY_VIOLATION`, which is meant for lost changes, and which no client retries.

**Fix.** After such a refusal `ReaderStore` reads the reader again. If it has changed, the client gets `COORDINATOR_LOAD_IN_PROGRESS` and repeats its request, which a fenced member still cannot pass.

**Test.** `KafkaGroupIT.requestThatRacesWithAnotherGenerationIsRetriable` failed for joins and for commits.
