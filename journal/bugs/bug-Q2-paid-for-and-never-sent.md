# Q2: A quiet observer that had moved kept a proxy's memory

**Found by** a review of the changes to the API and the proxy.

**How it showed.** By reading the fix of [X5](bug-X5-what-a-proxy-keeps-for-streams.md), and then in a test. An election's winner had a value of 400 KiB, and the proxy 1 MiB for streams. After one failover,
a watcher at the observer's address got no large event, and no error, for as long as the election was quiet. At the default limit that takes about 500 observers of a value of 1 MiB, or fewer and several failovers.

**Cause.** A proxy pays for a large response when it is announced, and gave that back only when it passed a response on. Each new node tells of the winner again, and the proxy drops that as a repeat.
By reading, the events of a watch that has ended for its caller, but not at the new node, went the same way.

**Fix.** A stream tells its budget when it drops a response that was announced.

**Test.** `TestAQuietObserverThatHasMovedHoldsNoneOfTheProxysMemory` in internal/server/proxy, which failed before.

**Cost.** None.
