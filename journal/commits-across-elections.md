# A deposed leader finishes its commits of history

## Problem

An election discarded the commits in progress. On a leader without spare CPU, [no term lasted as long as a commit](bugs/controller-elections-stall-history.md), so history stood still.
The first fix lengthened the timeout of the controller's links after each stall, which [slowed a real failover](bugs/stalls-slow-controller-failover.md) to 8 s.

## Options

| Option | Verdict |
|---|---|
| Record each stage of a commit in the controller's log | Costs another entry per commit, also when nothing fails, and a successor must still repeat the stage that was cut off |
| Let the node that writes a commit's files remember them for the next leader | The next leader must first choose the same files and parent, which it rarely does |
| **The deposed leader goes on, and calls its successor for the two steps that need the log** | Chosen. It stores nothing new, and costs nothing without an election. |

## Why it is safe

A commit's files have unique names and mean nothing until the log publishes them. `PublishFiles` applies only if the table's head is still the commit's parent, so of two competing commits one is refused, and its files are garbage as before.
Only the current leader writes markers. A commit that began before a forced recovery is refused, since the lost majority may have published another on the same parent.

A commit whose leader crashes still starts again. That takes a crash per commit to stall history, which no timeout could help either.

`ExhaustedResourceScenarioTest.historyAdvancesWithoutSpareCpu` deposes each leader before its commits end.
