# Transactions stop on nodes that are short of CPU time

Status: fixed.

- **Found by** `checkout-hot.yaml` at 500/s on four shared cores: 6 transactions applied in 30 s, and leaders stepped down.
- **Wrong guess:** The popular row, through claims that expire before their retry. `checkout.yaml` without such a row stopped too: at 2,000/s on three nodes of one busy core, it fell from 821/s to 0 within 20 s. And in the simulator a lock on a busy row was granted over links of up to 300 ms.
- **Cause:** Congestion collapse. The limiter took a transaction that had no answer for 400 ms as the victim of a fault, and admitted another in its stead. Once a commit took that long, nothing bounded the attempts. Each was repeated every 200 ms, queried every 250 ms, aborted after 500 ms and swept every 50 ms.
  In the profile, sweeps took 49% of the shards and delivering their messages 18%, and evaluation 4%.
- **Fix:** Three rules. Only a transaction that the limiter counts sends prepares or probes, and the passing of time admits none. An attempt ends only if a bucket is *silent*, which a slow leader disproves by answering a repetition at once. The transactions that need a silent bucket wait outside the limiter, and share one probe.
- **Rejected:** Longer or adaptive timeouts, which only move the load at which the bound is lost. Keeping the waiters of a dead bucket in the limiter, which would stop the transactions of all other buckets.
- **Tests:** `TransactionOverloadScenarioTest`. Before the fix, a participant of 5,000 messages/s made transactions time out after 60 s, and a silent one got 25,000 messages/s.
