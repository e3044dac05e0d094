# M11: Two responses could take the same room, and have their client's next request refused

**Found by** CI on a busy machine, where `TestManyListsAndWritesThatAreReadAllGetThroughASmallProxy` failed once under the race detector. It did not fail in 64 more runs.

**How it showed.** Four small writes of an honest client were refused for too many bytes in flight. The refusals were true.

**Cause,** by reading. A response looked for room and then took it, in two steps. Two that did so at once took their client beyond its share, where no request is let in.

**Fix.** A client's responses do both under one lock. What is given back leaves the node's count before the client's, since in the other order it passed for another client's, and had requests refused too.

**Test.** `TestResponsesThatComeAtOnceDoNotShutOutTheirClientsRequests` in internal/base/quota failed before, with the same error.

**Cost.** That lock, for each large response.

**Attacked** at e1b317d, with real processes. One client made lists of 1 MB on 40 goroutines and small writes on 8, for 15 s at a node and then through a proxy, each with 16 MiB in flight. None of 8,748 calls was refused or hung,
and the nodes gave every byte back. That run was not tried on the build before, so it shows only that the lock does no harm.
