# The Flink sink admitted two kinds of plans that keep deleted rows

Status: fixed. Neither admission was released.

**Found** by an independent tester (a model), who submitted 37 queries to separate processes, most of them with a volatile value, then inserted 200 rows and deleted them all.

| Admitted plan | Rows that stayed |
|---|---|
| A nondeterministic function of the user in the condition of an inner join, of `EXISTS`, or of a multi-way join | 60, 54 and 47 |
| A filter on `RAND()` in a projection with the alias `it's` | 46 |

**Causes.** The check looked for such functions only in generated operators, and a join holds its condition in a generated class of its own.
The planner does not quote names in a description, so a quote or an unbalanced bracket in one hid the filter from the parser.

**Fix.** `FunctionFinder` serializes the operator and looks at every object, so it needs no knowledge of an operator's fields.
An operator with such a name counts as unparsed, and is refused if a volatile value appears anywhere in it.

**Test.** Six cases of `PlanAdmissionIT.refusesVolatileValuesOfUpdates` and `columnNameHidesNoVolatileValue` failed before.

**Limits.** A nondeterministic aggregate function is not examined. Before another connector's sink, the source sees descriptions but no names: it handles a quote after a lowercase letter, and no unbalanced bracket.
