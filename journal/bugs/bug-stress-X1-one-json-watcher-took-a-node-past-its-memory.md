# stress-X1: one JSON watcher took a node past its memory

**Found by** an independent test of the system at its limits, with real processes.

**How it showed.** A JSON watcher asked for previous values, and 245 MB were deleted. A node of 1 GiB reached 1,386 MiB, and lost the lead.

**Cause.** The gateway held a whole response, at five times its size or more, and a lone overdraft may be of any size.

**Fix.** A response of over an eighth of `--max-inflight-bytes` reaches the gateway in pieces of a mebibyte, from a node or a proxy. The gateway writes them as one JSON message. The node peaked at 496 MiB, against 490 over gRPC.

**Options and wrong guesses.** To refuse it would make the watcher miss a change, or ask again for ever. To write every response in pieces would break python3-etcd3gw, which takes each chunk of HTTP for a message.

**What is left.** A proxy still holds one such revision three times over, for any kind of watcher, since it passes on only what it has whole. A large JSON range is still held whole.

**Tests.** `TestAHugeRevisionReachesAJSONWatcherAsOneMessageThatIsNeverHeldWhole` in internal/server/proxy failed before.

**Cost.** A client that takes each chunk for a message cannot read a response beyond that size.
