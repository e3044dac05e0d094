# moves-1: `backup`, `restore --time` and `undo --time` took an exact clone for the home

**Found by** an independent test of the fixes to moves and to the tools.

**How it showed.** A snapshot of the store's disks was served at another endpoint, where nodes refused it. An undo from there deleted ten good keys, and exited with 0.

**Cause.** [The proof that a bucket reaches a time](bug-operator-G8-a-time-that-a-copy-does-not-reach.md) asked whether it was the home, but let any endpoint pass.

**Fix.** A head that stands still speaks for later time only at an endpoint that nodes have used. Elsewhere a running leader can still prove the time by its next head.
`cairn status` minds the endpoint only where it would otherwise say, on the bucket's word alone, that this has every write.

**Cost.** From an endpoint of the operator's own, a stopped cluster needs `--revision`, `--accept-loss`, or that endpoint admitted.

**Test.** `TestAHeadThatStandsStillProvesNothingAtANewEndpoint` in `internal/storage/archive/identity`.
