# `join_as_of` gave nulls to the newest events of a live changelog

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** An event that was committed between the call and the action got nulls, like one whose key had no row.
- **Cause:** The call fixed the range of versions, but Spark loaded the events' table again for each action.
- **Fix:** The call takes a local checkpoint of the events, so the range and the join see the same rows.
- **Rejected:** `raise_error` for an event outside the range, with which a join on a busy table would nearly always fail; and `persist`, which would give the session's later queries the old rows.
- **Test:** `EngineResultsIT.joinKeepsTheEventsOfItsCall` fails without the fix. The original case passes on real processes.
- **Cost:** The events take memory or disk on the executors, and the join fails if one of those is lost.
