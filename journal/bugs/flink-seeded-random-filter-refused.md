# A filter with a random number that a column seeds was refused

Status: fixed.

**Found** by an independent tester (a model) of the Flink fixes, as a regression of 6824e51b. A job with `WHERE RAND(id * 7919) < 0.5`, a repeatable sample, failed at its first update or delete.

**Cause.** `RandomFilters` matched every call of `RAND` and `RAND_INTEGER`. If the seed is no literal, Flink creates a generator for each row, so a retraction gets the number of its row.

**Fix.** A call is accepted if its seed depends on a column, and neither on the current time nor on another random number. A literal seed starts one sequence for all rows, and is still refused.

**Test.** `RandomFiltersTest` fails if every random call is refused, as before.

**Cost.** None.
