# X18: a test that raced its own cancellation

**How it showed.** `TestResolveSettlesAnUnknownOutcome` in `client` failed 18 times in 500 on a busy machine.

**Cause.** The test's, not the product's. Its fake node cancelled the caller's context and answered at once. That true answer
could reach the client before the client had seen its context end, and the test requires the cancellation.

**Fix.** The fake answers only once the cancellation has come back to it over the connection. Every assertion is as it was.

**Result.** `go test ./client -run TestResolveSettles -count 1000` passes. It cost nothing.

**Attacked.** A second reader found that the change only orders the fake's answer after the cancellation. No assertion has changed.
