# The hottest buckets omitted failed conditions, and the row bound was rounded down

Status: fixed.

**Found by.** A review (by a model) of the status page.

**Symptom.** A bucket with 300 failing conditional writes a second showed no load. 1,234 rows were "at most 1.23K".

**Cause.** Requests were counted as changes plus lookups, and the bound was rounded to the nearest value.

**Fix.** The leader counts the writes that change nothing, and the bound is rounded up.

**Tests.** `HealthScenarioTest.writesThatChangeNothingCountAsRequests` failed before the fix. `StatusPageIT` checks the rounding.

**Cost.** None. Balancing uses the same count.
