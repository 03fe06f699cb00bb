# Lost markers hid later commits from a node

Status: fixed.

- **Found by** an independent tester (a model) of the fixes to history, who saw slow scans on two nodes, and one of the operator's tools, whose cold reads failed after the loss of one superseded marker.
- **Symptom:** After the store had lost its newest markers, a restarted node planned from an old commit for up to 30 minutes. Scans waited meanwhile if the hot logs were cut.
- **Cause:** The controller writes only its newest marker again. A node that had listed the markers before that probed for the next one, which stays missing.
- **Fix:** `MarkerTracker` lists the markers again if the next but one exists, or if its probes have found none for a time, which doubles from 1 s after its first read of the table to a minute.
- **Failed attempt:** With a fixed minute, scans on real processes still waited for over 15 s.
- **Rejected:** Filling the gap. The content of the lost markers is unknown, and tasks open commits by their sequence.
- **Test:** `MarkerTrackerTest.findsMarkersAboveLostOnes` and `skipsSingleLostMarkerAtOnce` fail without the fix.
- **Cost:** One listing per minute and node for an idle table that is read. One more probe per plan without a new commit. After the loss of adjacent markers, reads can wait for up to that time.
