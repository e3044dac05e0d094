# M9: A test of key leases crashed the race detector now and then

**Found by** running `TestHoldersKeepShortLeasesWithoutVotersWhilePutsTakeTwoSeconds` and its neighbours over and over under `-race`.

**How it showed.** The process ended with `ThreadSanitizer: CHECK failed`, in five of eight processes that each ran it a few times. No race was reported.

**Cause.** We infer this from the fix, and have not traced it in Go's runtime. A stream of renewals selected on timers that could be due as they were made. Such a timer is run by whoever selects on it,
and on a simulated clock all of them use one context of the detector's, which two threads may not do at once.

**Fix.** Those timers run for at least a nanosecond. The test is unchanged.

**Cost.** None.

With the fix, 50 runs of that test under the detector all passed.

A reader of the fix found that it changes only timers that were already due, by a nanosecond. Five more runs under the detector passed.
