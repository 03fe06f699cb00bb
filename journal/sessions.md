# Sessions open with their first write

## Problem

Retries must apply once, so a bucket remembers each client's results. That memory must expire, and an
expired session must never reopen: a delayed duplicate would then apply a second time.

## Options

- **Ids from the controller.** Ids grow, so a bucket can refuse old ones. But a new client could then not
  write while the controller has no majority. Rejected.
- **An open request per bucket,** with the entry index as the id. Safe and free of clocks, but a client that
  sends one row to each of 4,000 buckets pays two commits for each. Rejected.
- **A random id with a stamp.** The first write opens the session. Expiry raises the bucket's floor to the
  session's stamp, and an unknown session opens only above the floor. Chosen. The client takes the stamp from
  its clock, but a wrong clock costs only one round trip, since the refusal carries a usable stamp.

## Details that were wrong at first

- The session kept the greatest stamp that it had seen. One request with a huge stamp would have raised the
  floor above every clock at expiry. The stamp is now fixed at opening, and one more than a day ahead is refused.
- Expiry was to follow from entry timestamps alone. A leader could then evaluate a write of a session that
  an earlier, unapplied entry expires. Expiry is now an explicit record, never of a session with unapplied writes.
- Idle time was measured by the wall clock. When a leader's clock jumped forward by an hour, every session expired
  at once, and a write with an idempotency key was applied twice within three seconds. Each replica now measures
  idle time by its own monotonic clock, and a restart starts it again. Only the leader's decision is logged.

## One path for attempts and retries

The leader never answers from evaluation. It waits for the entry, then reads the result from the committed
session table. A duplicate logs a small entry and is answered the same way, so retries have no code of their own.
