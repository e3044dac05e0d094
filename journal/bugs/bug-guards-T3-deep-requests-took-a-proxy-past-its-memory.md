# guards-T3: callers without credentials took a proxy to five times its promised memory

**Found by** an independent test of the guards, with real processes.

**How it showed.** 300 callers sent transactions of 22 kB that were nested 3,500 deep. The proxy held 830 MB of stacks.

**Cause.** A request was charged for its bytes and its lists, but not for the stack that decoding and encoding it take. A proxy keeps that while it waits for the node.

**Fix.** Each level beyond the sixteenth is charged a kibibyte before the request is decoded, and two as JSON. Unknown groups, which protobuf also skips by recursion, count too. The body of a JSON `resolve` is no longer decoded into a tree.

**Options and wrong guesses.** A proxy could refuse what is deeper than `--max-txn-ops`, but it does not know the nodes' value of that. The first attempt only added the charge, and the proxy still reached 634 MiB: the walk that works out the charge was recursive too, and took its stack before anything could be refused. It now keeps a list. That left 405 MiB. Go's adaptive size for new stacks was a wrong guess: idle workers kept the stacks that they had grown. A worker now ends with a deep request, and so does a connection of HTTP/1. The proxy then peaked at 157 MiB. With a charge, a deep transaction that the nodes allow is still served.

**Tests.** `TestAProxyChargesARequestForWhatItDecodesTo` in internal/server/proxy has three new cases, which all failed before.

**Cost.** One more number in a walk that was made already.
