# Caveats that hid wrong results

Every caveat in `docs/` was reread with one question: can default settings give a wrong result, lose data or leak it? Those that concern only speed,
scale or availability are not listed.

## Fixed

| Caveat | What happened | Now |
|---|---|---|
| After a declared loss, "add no other column" | On three processes of 0.2.0, a new column `weight` showed the value of the forgotten `price`. | `add-column` waits for the stored columns. |
| "Restart the clients" | In the simulator, an old handle read a new column under the lost one's name. | The handle fails. |
| PostgreSQL text without a backslash | Empty strings became null. | Refused without `--dialect` |
| `""` is null under a quoted header | So it was even where the file wrote null as an unquoted empty field. | The file decides, or it is refused. |
| The apostrophe of CSV output | It was imported as part of the value. | The escape is reversible, and needs `--apostrophes`. |
| `INT96` keys | Distinct keys could merge. | Refused, like other nanosecond keys |
| The Iceberg view is "normally under a minute old" | It could be any age while tiering stalled. | Refused beyond five minutes; `@tiered` opts in. |
| `NAME_snapshot` is "not the current rows" | An engine without views listed it as the only table of rows. | Unlisted; it loads by its documented name. |
| An interrupted restore's directory stays | No purge erased that copy of the rows. | The attempt that succeeds deletes it. |
| Presigned URLs end with the credential | Untested, and computed before a queue | Tested, and computed after it |
| A client's writes apply in order | Not so with idempotency keys, as the Javadoc said | The guarantee is corrected. |

## Kept

| Caveat | Verdict |
|---|---|
| `--lost` loses what only the lost nodes held, and forgets a node that no survivor has heard of | Unavoidable: the survivors have no record of either. The command asks every reachable member. |
| `confirm-disk` on an older copy; a majority restored and rebooted; a sole replica restored | Nothing remains to compare the disks with. |
| A disk or blob store that drops acknowledged writes; a VM restored with its memory | Outside any fault model |
| An unknown outcome; a key repeated after `session.timeout` | Unavoidable with bounded memory |
| Bare offsets; `changes --reader` before a longer pipeline | The product cannot see their table, or their consumer. |
| No consistent cut across buckets; a majority of wrong clocks | By design; no better source of time exists. |
| A restore from a lost cluster lacks its untiered changes | They exist nowhere. |
| A restore's source is deleted by hand | Only the operator knows that its cluster is gone. |
| A revoked caller's presigned URLs work until they expire | S3 cannot revoke one URL. They cover only files that the caller was allowed to fetch. |
| Revoking a node needs a restart; no encryption at rest; a secret in `--set` is briefly visible; engines bypass grants | Each needs an operator's action, or access that the operator granted. |
| `sql` casts `'1.5'` and `'…00.0000015'` to the column's type | Confirmed. It is DuckDB's defined behavior, in its binder; unquoted numbers are exact. Now documented. |
| `COPY … TO` Parquet in `sql` can merge -0.0 with 0.0 | DuckDB's writer; the two compare equal. |
| Nanoseconds are dropped from a Java or Parquet value outside the key | The type holds microseconds, and no rows merge. |
| `NAME_changelog` lacks expired changes; a named reader does not hold back retention; `lease`; `sink.buffering` | Not defaults. A read of an expired offset fails. |
| Spark's table cache; Flink's retractions of a lookup join, and jobs without state | The engine's behavior, which the server cannot change |

## Column indexes

| Option | Result |
|---|---|
| Skip indexes after a recovery, as for table ids | Not built. Indexes are dense in every row format. |
| Wait until each bucket has a leader | Not enough: history, or a follower with old metadata, can have the column. |
| Wait for history, the leaders and every node of the table | Chosen. It applies to each table's first added column after a forced recovery. |

Clients cannot be asked, so the schema id gained a hash, which adds three bytes to a lookup and to a run of writes. A leader cannot verify an id with more columns
than its own. It answers a lookup with its id, and the client verifies that.

The first two scenarios passed without the fix, because the column was restored before the call arrived. They now hold back the blob store or the replica.

## The second pass over a CSV file

A file with a number such as `1.234` was [parsed twice](ambiguous-input.md). `DecimalCommaFilter` now searches the text for anything that could contradict a decimal point.
Dry runs of the file of `bin/time-import`, alternately on an overloaded machine, in seconds:

| Search | 0.2.0 | With it |
|---|---|---|
| A state machine over every character | 7.8, 7.0, 8.8 | 9.5, 10.0, 10.6 |
| `indexOf` for points, quotes and commas | 8.5, 8.2, 7.9 | 8.7, 9.6, 8.2 |

`bin/time-import` itself gave 268k, 309k and 321k rows/s for 0.2.0, and 258k, 205k and 299k now, at a load average above 100 on 32 cores.
A file with backslashes, or with text such as an IP address, still takes the second pass.
