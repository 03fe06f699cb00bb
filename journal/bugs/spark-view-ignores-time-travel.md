# Spark ignores a reader's time travel options on a view

Status: ended by [the Spark jar](../spark-jar.md), which replaces the fixes and tests below where they concern Spark.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** `spark.read.option("timestampAsOf", TIME).table("lodestar.default.NAME")` returned the current rows.
- **Cause:** Iceberg's rule `ResolveViews` replaces the relation without reading its options.
- **Fix:** `lodestar_iceberg.spark` wraps `DataFrameReader.table` and `SparkSession.sql`, which refuse such options on a view and name `NAME@TIME`. It finds the options in the tokens of Spark's lexer.
- **Rejected:** Detection in the catalog. In Iceberg 1.12, `SparkCatalog` sends the same requests with and without the options, and applies them only after a table has loaded. If a table `NAME` loads, Spark never tries the view, and real tables of the rows would need delete files in every commit.
- **Failed attempt:** Searching the text of the parsed plan. It missed options after a comment, on `IDENTIFIER(...)`, with parameters or `{name}` placeholders, in `EXECUTE IMMEDIATE`, after a `]` and beyond the 25th; each returned the current rows.
- **Still open:** SQL that `EXECUTE IMMEDIATE` computes, the `spark-sql` shell, Scala, Java, Spark Connect and PySpark without the package still return the current rows. An analyzer rule in a Spark extension could refuse them, but Lodestar ships no jar for Spark.
- **Test:** `EngineResultsIT.pySparkRefusesTimeTravelOptionsOnView` fails without the fix, and `pySparkSqlRefusesTimeTravelOptionsOnView` and `pySparkSqlRefusesOtherSpellingsOfTimeTravelOptions` cover SQL. `sparkSqlAppliesOrRefusesTimeTravelOptionsOnView` is the expected failure. The original case passes on real processes.
- **Cost:** Importing the module changes a method of PySpark.
