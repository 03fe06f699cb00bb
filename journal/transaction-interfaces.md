# Transactions in the client, over HTTP and in the checks

The [protocol](../docs/reference/formats/transactions.md) is specified elsewhere. This entry covers what users call, and what testing it from outside found.

## A transaction is a write with an idempotency key

It travels in the client's queue for such writes, so it has their retries, deadlines, credit and rules for an unknown outcome without any new code. Without a key of the caller's, the client generates one.
That choice caused three of the four findings.

| Finding | Found by | Fix |
|---|---|---|
| The coordinator was chosen by a hash of the bucket's id, which contains the table's. After one table was restored, a repetition by name could choose another bucket of a surviving table, and apply there again. | Reading the code, while writing the HTTP route | The choice uses only the operations' bucket keys. Choosing by the operation's index was rejected: a service that iterates over a hash map would change the coordinator on each retry. |
| A generated key had the client's time. A node whose clock was 43 days ahead refused every HTTP transaction with status 400, although the cluster time was right. | The promise check's `shift_clocks`, in its first run with transactions | The refusal carries a time that the leader accepts, and the client draws a new key if no transmission can have had an effect. That also gets past the horizon of a restore or a declared loss, which had failed such transactions for a minute. |
| After a column was dropped, a repetition could not be encoded, and was reported as invalid although it had applied. | A test of swapped and dropped columns | It is sent as a probe with its old fingerprint. A stored transaction's result is answered as one, whatever asked for it. |
| Encoding that probe for a restored table went back to before the table's first schema, and failed with an unrelated message. | The model-based test, seed 0 | The search stops there. |

## The checker must not change the workload

The other checkers identify a change by a write id that the write sets. But setting a column locks the row, so shared reservations would never have run. `TransactionChecker` therefore has operations *add* their tag to a column, and takes
the difference of the images. `bench` keeps the reference rows instead: an increment is the change that leaves the write id alone. It can thus match each acknowledged change, but cannot tell two of unknown outcome on one row apart.

## The flash sale

A sale of 100 units ends within milliseconds, so faults at random times would miss it. `FlashSaleFaultIT` starts them either at the client's first result, or once a node reports prepares while another is paused.
The order has no guard, so only the idempotency key stands between a repetition and a second sale. In the first 18 rounds, 0 to 95 baskets had a result when the faults began, apart from one round in which the paused node delayed nothing.
Between 0 and 100 units were then sold without the client, and every round ended with exactly 100.

## SQL's cut

Taking the cut for every table whose name is a word of the query was rejected: a column or an alias with such a name, or a table that is only read at a past time, would make the query wait for unrelated buckets. DuckDB binds all relations of a statement
before it reads one, so the cut has the bound tables. Only a script, whose later statements are not bound yet, falls back to the names.
