# Lost markers hid later commits from a node

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history, who saw slow scans on two nodes.
- **Symptom:** After the store had lost its newest markers, a restarted node planned from an old commit for up to 30 minutes. Scans waited meanwhile if the hot logs were cut.
- **Cause:** The controller writes only its newest marker again. A node that had listed the markers before that probed for the next one, which stays missing.
- **Fix:** `MarkerTracker` lists the markers again if its probes have found none for a time, which doubles from 1 s after its first read of the table to a minute.
- **Failed attempt:** With a fixed minute, scans on real processes still waited for over 15 s.
- **Rejected:** Filling the gap. The content of the lost markers is unknown, and tasks open commits by their sequence.
- **Test:** `MarkerTrackerTest.findsMarkersAboveLostOnes` fails without the fix.
- **Cost:** One listing per minute and node for an idle table that is read. Reads can wait for up to that time.
