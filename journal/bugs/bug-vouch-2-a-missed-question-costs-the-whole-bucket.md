# vouch-2: if no peer answered the first question, a stop read the whole bucket

**Found by** an independent test of [vouching in pieces](bug-vouch-1-no-peer-vouches-for-a-large-store.md), on real processes.

**How it showed.** Both peers were paused for 3.2 s as a node got SIGTERM. With 120 MB, slowed disks and a slow bucket, it exited after 49 and 55 s, against 11 and 12 without the pause.

**Cause.** The proof in pieces began in only one of the two places that wait for it.

**Fix.** Waiting for it now begins it. The same case then took 17.6 s, and its control 11.2.

**Test.** `TestOnlyAProofEndsTheReadOfTheBucket` no longer begins the proof itself, and fails without the fix.

**Cost.** None was seen.
