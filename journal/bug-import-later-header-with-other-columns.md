# Import misses some later headers, and joins tab-separated rows that end with a tab

Status: open.

- **Found by** an independent tester (a model) of the file formats. Build 4e0750cc has it too.
- **Symptom:** A later header becomes a row, and the values after it go to the wrong columns, if it has an unknown name, or another order and other trailing delimiters. Two tab-separated rows with stray quotes and trailing tabs become one. The exit code is 0.
- **Cause:** `RepeatedHeaders.isHeader` treats a record with an unknown name as data. It and `DialectDetector.inspectQuotes` require exactly the header's field count, although the import accepts extra or missing empty trailing fields.
- **Possible fix:** Ignore empty trailing fields in both checks, and stop at a record that names all key columns and another column, unless it matches the first header. This is untried.
- **Workaround:** Import each file separately, and pass `--dialect`.
- **Tests:** `ForeignFileTest.recognizesRepeatedHeaderWithUnknownColumn`, `recognizesReorderedHeaderWithOtherTrailingDelimiters` and `doesNotJoinRecordsWithQuotesAndTrailingTabs` are expected to fail.
