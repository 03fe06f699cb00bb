# Import misses some later headers, and joins tab-separated rows that end with a tab

Status: fixed.

- **Found by** an independent tester (a model) of the file formats. Build 4e0750cc has it too.
- **Symptom:** A later header becomes a row, and the values after it go to the wrong columns, if it has an unknown name, or another order and other trailing delimiters. Two tab-separated rows with stray quotes and trailing tabs become one. The exit code is 0.
- **Cause:** `RepeatedHeaders.isHeader` treats a record with an unknown name as data. It and `DialectDetector.inspectQuotes` require exactly the header's field count, although the import accepts extra or missing empty trailing fields.
- **Fix:** Both checks ignore empty trailing fields, and the second also applies to the delimiter `|`. A record that names several columns and differs from the first header stops the import if it names the whole key, or consists mostly of names of which one has moved. A number [can mark](import-numeric-name-hides-header.md) a record as data.
- **Limit:** A header that names only one column, or only columns outside the key at their positions, is read as data. Ordinary rows look the same, such as `word,Wort,mot` below `word,de,fr`.
- **Tests:** In `ForeignFileTest`, `recognizesRepeatedHeaderWithUnknownColumn`, `recognizesReorderedHeaderWithOtherTrailingDelimiters` and `doesNotJoinRecordsWithQuotesAndTrailingTabs` fail without the fix. `readsValuesThatEqualColumnNames` covers valid rows.
- **Cost:** A row that only resembles a header needs `--single-header`. Every field of a row without numbers is looked up as a name.
