# Pages, many writes and readers over HTTP

Services in other languages lacked the lookup by bucket key. Through `scan`, 51 of 64 concurrent requests failed at the limit on scans.
`scan-bucket-key` is a lookup; `HttpApiIT` sends 64 at once, and all succeed. The rejected options below were not built, and nothing was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where the row limit applies | At the leader, which reads 256 B per row and then eight times more until the page is full | Truncating in the client transfers 1 MiB for ten rows. |
| The continuation | The last primary key, compared by sort key and then by bytes | "The next sort key", as before, skips a row if a limit falls between two with the same 32-bit hash. A cursor on the server does not survive a failover. |
| Where the failed operation of a batch is kept | In the result's unused offset, so sessions and keys keep their formats; the log entry gains a flag | Only in the leader's response: a retry would get another answer. |
| An invalid element of `multi-write` | Status 400 before anything is sent | A result per element would refresh the schema once for each unknown column. |
| An idempotency key for many writes | One key per index, and no two writes to one row | Keyed writes are unordered, so allowing that would let a retry decide the row. |
| Who commits a named reader | The client, with `PUT` | The server knows only what it has sent, so a crashed client would skip what its socket had buffered. |

The gateway's client has the node's credentials, which pass every ownership check. Edits of readers therefore go to the controller with the HTTP caller's identity.
