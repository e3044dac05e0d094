# waits-5: a stream's first watch passed over the error of finding its account

**Found by** a reading of the code. The watch would have counted against no limit, at a node that its caller did not mean.

**No real process can show it.** The same check passes as the stream opens, and can fail later only if the node changes its home, which a running server does not.

**Fix.** The error ends the stream all the same.

**Test.** `TestAStreamThatCanNoLongerBeChargedGetsNoWatch` in internal/server/etcdapi changes the home by hand, and failed before.
