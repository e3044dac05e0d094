# U1, U2: at a proxy, other calls' responses make a write's outcome unknown

**How it shows.** Found by attacking the fix of [D2](bug-D1-responses-in-no-account.md), with clients that read all that they are sent. A proxy had 8 MiB in flight. From one address, 16 callers
listed 1 MB again and again, without a pause, while 100 put 8 KiB with `prev_kv`. Of 14,155 puts, 770 got `request timed out`, and 1,072 failed otherwise. Without that fix 24 of 10,675 failed, and none timed out.
Without the lists none failed. The default limit is up to 256 times as large, and was not tried.

**Cause.** A proxy has a response at hand before it knows its size. One of 4 KiB or more that finds neither room nor an overdraft is dropped, and lists may take all of both.
The error is true: it says that the outcome is unknown.

**Fix.** Letting the response wait is what D2 was. Instead the responses of reads leave a quarter of the limit, and half of the overdrafts, to requests and to writes.
With that load for 5 s, in one process, 14,675 of 82,715 puts were refused before, and none of 56,726 after.

**Test.** `TestAWriteIsAnsweredThoughItsNeighboursListsHaveYetToBeRead`, in internal/proxy.

**Cost.** A proxy, and the JSON gateway, refuse large reads sooner. Writes whose own responses fill all that room can still be told `request timed out`.

**Still open (U2).** A list that finds no room at a proxy is refused, where a node has it wait: in that load 19 of 20 were, before and after. The proxy could drop it and ask again, which was not tried.
`TestAListWaitsItsTurnAtAProxy` is marked as expected to fail.

**Attacked** by reading. Reads go to the overdrafts from half of the limit, since the spared quarter comes off a client's share. The gateway takes a transaction that only reads, and the lists of key leases, for writes.
