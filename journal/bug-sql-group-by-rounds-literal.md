# `sql` rounds a quoted literal with GROUP BY, PIVOT or PREPARE

Status: open.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** With stock 1, 2 and 3, `SELECT stock > '1.5', count(*) FROM t GROUP BY stock > '1.5'` counts one true row instead of two. Decimals, times, `PIVOT` and `PREPARE` are affected too. Build 4e0750cc rounded every occurrence; now one in `WHERE` is exact, so the clauses can disagree. Seen once each: `'1.5_0'`, a time with two spaces after the date, and a literal from a `WITH` clause are rounded.
- **Cause:** `QuotedLiterals` ignores a failed type probe and leaves the literal to DuckDB. From reading the code, the probe fails because each occurrence becomes another parameter, `PREPARE ... AS` is not stripped, and a dynamic `PIVOT` allows no parameters.
- **Possible fix, not attempted:** Probe equal literals with one parameter, strip `PREPARE name AS`, and refuse a statement if a literal's type remains unknown.
- **Workaround:** Write numbers without quotes; use `GROUP BY 1`.
- **Test:** `SqlAndImportIT.comparesAQuotedLiteralInGroupByExactly` is the expected failure. It covers only `GROUP BY`.
