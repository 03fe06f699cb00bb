# The simulator compared indexes while a slow disk's task was still running

Status: fixed. The checker was wrong; the server is unchanged.

**Found by** seed 62000025 on de00f9b9, which failed with "liveness: only [items/0] reached".

**Cause.** A task that starts on a slow disk keeps its duration of up to 4 s after the fault has ended. The checker required a majority of indexes to be current 1.6 s after the last fault. They were so after 2 s and 2.8 s.

**Fix.** Before that check, the checker waits until exactly those tasks have ended, and then for the same 300 ms. No other check or schedule changes.

**Test.** The seed passes with the fix.

**Cost.** None.
