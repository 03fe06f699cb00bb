# Projected keys and added columns

## A later key column read as null

With the key `(store_id, sku)`, a read of `sku` without `store_id` gave null until the row was tiered. An encoded key has no null bitmap, so a
reader could only be told that a suffix was missing. Cold reads therefore fetched every key column up to the last projected one, while hot reads
cut the key at the first one that the stream lacked. Every test projected a prefix of the key, or none of it.

| Option | Outcome |
|---|---|
| Hot reads also fetch the leading key columns | Rejected. A stream cannot know at its start whether `pollBatches` will be called, so every reader would pay for them. |
| Zeros in place of the missing cells | Rejected. An unprojected column would read as a value. |
| The projection travels with the encoded rows | Chosen. `Projection` defines the row for both paths, and cold reads fetch fewer columns than before. |

## An added column was absent

A client learned of a new column only from a row that had it, so older rows lacked the field instead of having null.

The first idea was a column count in each response, followed by the usual refresh of the schema. After `add-column`, all lookups of all clients would then wait
for the controller. The request now names its schema instead, and the leader refuses an outdated one with the missing definitions.
A stream of all columns refreshes the schema when it opens, as a scan already did.

## Random schemas in the simulator

The checkers model five columns. Generalizing them would have made each slower and harder to trust. A seed instead adds columns whose values are
functions of a modelled column, and changes types and order. Every row that is read then proves its other columns. The first version also derived columns from
`stock`, which increments change without them, and 131 of 200 seeds failed on that mistake.

## A node that missed the column

The promise check (seed 41 on `25e1b70`) got `unknown column` and exit code 2 from a scan, for a column whose addition had been acknowledged. A scenario gives the same
error through a node that was cut off, whose schema would also make a scan of all columns omit that column. If its node cannot reach the controller, a client now also asks up to seven of the table's
hosts, and reports a column that none knows as unavailable.

That covered refreshes only. Seed 103 then found `lodestar sql` denying a column, because it fixes a table's schema when it opens the table. Opening now asks the hosts
too, which can take one more second during a partition. The list of tables had the same gap, so it says whether the controller confirmed it.
