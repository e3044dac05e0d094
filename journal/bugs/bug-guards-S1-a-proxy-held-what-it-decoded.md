# guards-S1: a stranger took a proxy to ten times its limit on bytes

**Found** by an independent test of users, tokens and bad input.

**How it showed.** Twenty transactions of 1.8 MB at a time, each with 900,000 empty compares, took a proxy with `--max-inflight-bytes 64MiB` to 742 MiB.

**Cause.** A request was charged for its operations only in a node's `Txn`, and only after it had been decoded. A proxy, and the JSON gateway, held it decoded and uncharged.

**Fix.** The charge is where requests are decoded, for nodes and proxies alike. The bytes are walked by the message's descriptor, so every list of every request counts. The gateway counts braces.
The charge must fit whole, since each anonymous connection may have a small limit of its own. The one in `Txn` is gone. The same case peaks at 154 MiB.

**Cost.** A second pass over the fields of each request that a proxy forwards, or that a node does not decode by hand. A transaction with far too many operations may get `ResourceExhausted` before `too many operations`.

**Test.** `TestAProxyChargesARequestForWhatItDecodesTo` in internal/server/proxy.
