# stores-L7: `embed`'s `Close` left goroutines and sockets

**Found** by an independent test of the stores' connectors.

**How it showed.** Three seconds after `Close`, a node on `s3://` had left up to 76 goroutines and 38 sockets.

**Cause.** Nothing closed the idle connections of the bucket's pool, which last for 15 s.

**Fix.** They close when the context that opened the bucket ends. A node opens its bucket with one that ends only once it has stopped, so its credentials are also renewed during a long stop.

**Test.** `TestANodeThatIsClosedKeepsNoConnectionToItsBucket` in embed.
