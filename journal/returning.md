# Returning the row of a write

## Problem

A caller that increments a counter cannot learn its new value: a later lookup may already see another write. A result is stored for retries, in a session or under an idempotency key, at about
16 to 26 bytes. Storing a row with it would multiply that by ten or more.

## Options

| Option | Result |
|---|---|
| The leader sends the row with the first answer, and a retry reads the change | Not built. It saves a round trip, but adds a branch to the answer of every write, and still needs the second path. |
| Always read the change at the write's offset | Not chosen. Opening a stream takes several round trips. |
| Look the row up, and read the change only if its version is not the write's offset | Chosen. The server does not change. |

The first design opened one stream for each replaced row. Pipelined increments of one key replace nearly every row, so each bucket now has one read at a time, which serves all offsets that have waited.
`ReturningIT` sends 2,000 such increments through Java and 2,000 through the command line. Its three tests take 4 s on a busy machine, with the start of the node; nothing else was timed.

A failure of the read must not say that the write had no effect, so it is an unknown outcome whose message has the offset. HTTP checks the read permission first. The Java client cannot, since it does not know its grants.
Batches, transactions and multi-writes refuse `returning`: a thousand rows of 1 MiB would need a budget that is reserved before the writes apply.
