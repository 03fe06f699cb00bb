# Import shifted old dates in Spark's legacy calendar

Status: fixed.

- **Found by** an independent tester (a model) of the file formats.
- **Symptom:** 0001-01-01 was stored as 0000-12-30.
- **Cause:** Nothing read the footer's keys that mark the hybrid Julian calendar.
- **Fix:** `LegacyCalendar` converts dates before 1582-10-15, and timestamps before 1900 by the time zone in the footer. Without that zone, such a timestamp has no known meaning and is refused.
- **Test:** `ForeignFileTest.readsDatesOfSparksLegacyCalendar` fails without the fix. The original case passes on real processes.
- **Cost:** None for other files. A file that does not name its calendar is still read as the format specifies.
