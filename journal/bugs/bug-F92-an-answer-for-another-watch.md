Replaced by [428](../428-faults-that-are-not-ours.md).

# F92: python3-etcd3 with a timeout gave one watch's events to another

**Found by** a tester of the clients, with real processes.


**How it showed.** With a timeout of 2 s and no leader for 3 s, a watch of `a` timed out. The next, of `b`, succeeded, and got the events of `a` and never its own, at a node or through the proxy. That breaks promise 5.

**Cause.** The client takes the next `created` for the watch that it is waiting for. etcd answers at once without a leader, but [Cairn waits for one](bug-F81-a-refusal-that-nobody-heard.md).

**Fix.** That client asks for a second watch while the first is unanswered only if it has given the first up. A node or proxy then ends the stream with `Unavailable`, and sends neither answer. To see that, a node reads ahead on such a stream.
A watch that only waits, as in a failover, ends nothing. Other clients have the same user agent, so a stream that once asks twice within 50 ms, with no answer between, is left alone for good.

**Tests.** `TestPythonsStreamEndsOnlyIfItHasGivenUpOnAWatchAndAsksForAnother` in internal/server/proxy, and `TestAPythonClientThatAsksForManyWatchesAtOnceIsLeftAlone` in internal/server/etcdapi.

**Cost.** The second watch raises an error, and the stream's other watches get it too. So does another Python client that asks for two, over 50 ms apart, while there is no leader.

**What stays, as on etcd.** The client can still mix them up if the first answer is on its way just as it asks again, or if a stalled node or network delivers both requests together.

**Attacked** at e1b317d, with real processes. With timeouts of 0.3 s and 1 s, while nodes were paused and killed, 20 watches timed out, at a node and through the proxy. None of the 241 that were checked for their event was silent or had another's.
About 14,000 streams with that user agent, with half-closes, floods of cancels and many watches at once, all got their events. One flaw showed: reading ahead took a waiting request out of every account.
400 streams with one large request each brought a node with no leader to 2.4 GB, at `--memory-bytes 1GiB`, and none was refused. With another user agent, or before this fix, 250 such streams left it under 0.4 GB.

**A second fix,** for that memory, as the tester had tried it. Nothing is read ahead of a request of over 1 KiB, so a stream with so long a key is left alone. `TestNothingIsReadAheadOfALargeRequest` failed before.

**Attacked** at 5f08a42, by running that case again. 250 streams left the node at 0.4 GB and 400 at 0.5 GB, and all but 33 were refused. By reading, a stream that has once sent so large a request can have its watches mixed up as before the first fix.

**That was reproduced** with the real client, three nodes and a paused leader. The watch of `b` got the events of the one that had timed out, if that had a key of 2 KiB or 1 MiB, or if an earlier watch had.

**The third fix** replaces the second. A node reads ahead of a request of any size, and each request stays charged to its client until the node has done with it (`rpc.Call.Retain`), as on any other stream.
So there is no limit of size, and no padding to drop. Run again, all three cases raise an error, and the next watch gets its own events alone. It costs nothing more.

**Tests.** `TestPythonsStreamEndsThoughTheWatchThatItGaveUpHadALongKey` was marked, and now passes. `TestNothingIsReadAheadOfALargeRequest` demanded the very thing that caused this, and is replaced by
`TestPythonsRequestsAreChargedForAsLongAsTheyWait`, which looks at the account itself. That fails if nothing is retained, or nothing released.

**Attacked** at b89f418, with real processes. The real client gave up watches with keys of up to 1.4 MB, at a node and through the proxy. All eight cases raised an error, and the next watch got its own events alone.
Six threads made and cancelled 900 watches with keys of up to 1 MB on one stream, without an error. Floods of padded requests, half-closes and hang-ups left no goroutine behind, and no stream hung.
One flaw showed. No limit holds back a call while no other holds anything. So one stream with 300 padded cancels, behind a watch that waited, held 390 MB where the limit was 45 MB.
Its node of `--memory-bytes 256MiB` reached 427 MB, and refused other calls. Before the third fix it held 6 MB. As a second reader, the tester found that the test which was removed had rightly to go, and that the new one bounds nothing.

**A fourth fix,** by that tester. Nothing is read ahead of a request of over 1 KiB that is not for a new watch. The real client sends none. That stream then holds 6 MB again, and nothing once it is answered.
`TestNothingIsReadAheadOfAPaddedRequest` failed before. The second half of `TestPythonsRequestsAreChargedForAsLongAsTheyWait` now has a stream of its own, and pads only the watches.

**Still open** where the first answer is on its way, or both requests arrive together. A node sees just what a client sends that has given nothing up.
`TestPythonGetsNoEventOfAWatchThatItGaveUpWhileTheAnswerWasOnItsWay` in internal/server/proxy is marked.

**Attacked** at 6b0235e, with real processes. The padded cancels held 6 MB. But **padding that decoding drops gets by:** the fix measures the decoded request, and the charge is for the bytes that came.
With 300 messages that each had a watch of 1.5 MB and then a cancel, one stream was charged 390 MB of 45 MB. Another client at that address was refused until the first watch was answered. The memory itself was not held: the node peaked at 125 MB. It takes a hostile client.

A second reader found the changed test **as strict** for any request that the real client sends. It no longer demands that a stream ends after a padded cancel, which the fix gives up on purpose.
It still fails if nothing is retained, if nothing is released, or if a large watch counts as padded.

**A fifth fix.** A request also counts as padded by the bytes that it is charged for. `TestNothingIsReadAheadOfARequestThatWasLargeOnlyOnTheWire` failed before. The tester's stream was then charged 6 MB, and the other client was served.

**Attacked** at 723c9f7, by reading the fifth fix and running the same script once on real processes. With 300 messages that each had a watch of 1.5 MB and then a cancel, the node held 5.7 MB in flight, served another client, and gave it all back.
By reading, a plain cancel is charged its size and 64 bytes, far below the 1 KiB at which it would count as padded. Nothing was found.
