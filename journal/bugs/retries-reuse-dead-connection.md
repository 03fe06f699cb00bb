# The retries of a control call reused dead connections until it timed out

Status: fixed.

**Found by** the simulator's new fault [`DEAD_CONNECTION`](lost-replies-stall-bucket.md) (seed 62000318). It was not reproduced on real processes.

**Symptom.** All of a client's control connections had died without a reset, as when a firewall forgets them. Opening a stream failed after the whole request timeout, although a new connection would have worked.

**Cause.** A connection was replaced only when a call on it timed out, and each attempt has the whole remaining timeout.

**Fix.** A new call opens another connection if the present one has answered none of its calls for 5 s. Those calls continue, since they may only be slow.

**Test.** `PartialLinkScenarioTest.callAvoidsConnectionThatHasAnsweredNothingForSeconds` fails without the fix.

**Cost.** At most one more connection per 5 s and endpoint, while a slow call is in progress.
