# Python's `like` returns wrong rows for an escaped backslash

Status: fixed.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** In `like 'a\\b%'`, `'%a\\b%'`, `'%\\'` and their negations, `\\` matches two backslashes instead of one. Build 4e0750cc was wrong for prefixes too, and refused the other two patterns.
- **Cause:** `filters.py` calls PyArrow's `match_like`, which does not unescape prefix, suffix and substring patterns.
- **Fix:** The pattern becomes an anchored regular expression. One that ends with a lone backslash is refused.
- **Test:** `EngineResultsIT.pythonLikeMatchesEscapedBackslash` fails without the fix. `pythonFiltersAreExact` has the other forms.
- **Cost:** Prefix, suffix and substring patterns use the regular expression engine too. The time was not measured.
