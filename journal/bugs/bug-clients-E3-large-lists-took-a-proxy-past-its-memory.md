# clients-E3: large lists took a proxy past its memory

**Found by** an independent test of the clients, with real processes.

**How it showed.** Twenty readers listed 60 MB through a proxy of 128 MiB, which reached 1,410 MiB against a bound of 512.

**Cause.** A response was charged only once it had arrived whole. The packed copy for gzip was never charged.

**Fix.** A read's response needs room as soon as its length is known. Without room the call is cancelled, waits its turn, and is made again, as it was before. A packed copy needs room too, or the message goes unpacked. The proxy peaked at 383 MiB, and at 370 with gzip.

**Options and wrong guesses.** To stop reading would leave a window of 8 MiB with each call. To ask for the size first would cost every page of a list a round trip.

**What is left.** The response to a write, such as a deletion with previous values, is still charged after it has arrived.

**Tests.** `TestAProxyTakesInNoMoreOfLargeListsThanItHasRoomFor` in internal/server/proxy failed before.
