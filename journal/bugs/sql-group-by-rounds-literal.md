# `sql` rounds a quoted literal with GROUP BY, PIVOT or PREPARE

Status: fixed.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** With stock 1, 2 and 3, `SELECT stock > '1.5', count(*) FROM t GROUP BY stock > '1.5'` counts one true row instead of two. Decimals, times, `PIVOT` and `PREPARE` are affected too. Build 4e0750cc rounded every occurrence; now one in `WHERE` is exact, so the clauses can disagree. Seen once each: `'1.5_0'`, a time with two spaces after the date, and a literal from a `WITH` clause are rounded.
- **Cause:** `QuotedLiterals` ignores a failed type probe and leaves the literal to DuckDB. From reading the code, the probe fails because each occurrence becomes another parameter, `PREPARE ... AS` is not stripped, and a dynamic `PIVOT` allows no parameters.
- **Fix:** `LiteralCasts` reads the implicit casts from the unoptimized plan, and a repetition of a comparison gets the same text. Parameters remain the probe where there is no plan, as with CSV; repetitions then share one. `EXECUTE` is analyzed with its arguments substituted, and a dynamic `PIVOT` with its values listed. A literal from a `WITH` clause is refused if it would be rounded. [Some indirect literals](sql-casts-values.md) remain.
- **Test:** `SqlAndImportIT.comparesAQuotedLiteralInGroupByExactly` fails without the fix. `comparesQuotedLiteralsExactlyWithAndWithoutAPlan` has the other forms.
- **Cost:** A script with a quoted fraction or time binds each statement once more, and a dynamic `PIVOT` in it finds its values twice.
