# Python's `like` returns wrong rows for an escaped backslash

Status: open.

- **Found by** an independent tester (a model) of the query engines.
- **Symptom:** In `like 'a\\b%'`, `'%a\\b%'`, `'%\\'` and their negations, `\\` matches two backslashes instead of one. Build 4e0750cc was wrong for prefixes too, and refused the other two patterns.
- **Cause:** `filters.py` calls PyArrow's `match_like`, which does not unescape prefix, suffix and substring patterns.
- **Possible fix, not attempted:** Translate the pattern to an anchored regular expression for `match_substring_regex`.
- **Workaround:** Scan without `like`, and filter the returned batches.
- **Test:** `EngineResultsIT.pythonLikeMatchesEscapedBackslash` is the expected failure. It covers the suffix pattern.
