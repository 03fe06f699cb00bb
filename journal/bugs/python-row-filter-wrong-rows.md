# Python's `row_filter` returned wrong rows

Status: fixed.

- **Found by** an independent tester (a model) of history and its engines. The model-based test had shown `!=` on an added column earlier, and was then restricted to avoid it.
- **Symptom:** `stock > 1.5` omitted 2, `not in` and `!=` returned nulls, and comparisons missed NaN and -0.0. A key in `bytes` on a string column found nothing.
- **Cause:** PyIceberg evaluated the filter. It rounds constants to the column's type, treats null as a value, and leaves floats to Arrow. Its parser also expands tabs in strings, and takes the `_` of `like` literally.
- **Fix:** The package parses the filter, locates each constant by the rules of `lodestar scan`, and builds an Arrow expression with three-valued logic. PyIceberg only prunes files. `keys` and `load_table(...).scan` use the same code.
- **Rejected:** Rewriting the expression for PyIceberg's reader, which would leave its parser, and has no way to verify checksums.
- **Test:** `EngineResultsIT.pythonFiltersAreExact` fails without the fix. The model-based test now gives Python every operand type, inexact operands and no added null tests. It still restricts the filters of Iceberg's generic Java reader, whose expressions are not SQL's and which Lodestar does not ship. The original case passes on real processes.
- **Cost:** The package has its own grammar. `_` in a `like` pattern is now a wildcard.
