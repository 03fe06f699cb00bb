# One large write to each of 50 tables exhausted the heap

Status: fixed.

**Found by** an independent tester (a model) of the core. Tables with different schemas each got one batch of three rows of 1 MB. A node with 512 MiB ran out of memory between the 40th and the 60th table.

**Cause.** A shard keeps one `Evaluator` per schema. Its readers referred to the last request and the last row until that schema's next write.

**Fix.** A leader releases them after it evaluates or prefetches. These readers now release their last input too: a client's row reader of each table, those of idle stream and tiering encoders, and a shard's readers of write frames.

**Tests.** `WideTableScenarioTest.idleLeaderRetainsNoRequestInItsEvaluator` fails without the fix. `EvaluatorTest.releasedEvaluatorRetainsNeitherTheRequestNorTheRow` covers conditions. The tester's reproduction passes.

**Cost.** A few stores per entry and per lookup.
