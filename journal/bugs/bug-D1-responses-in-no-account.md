# More responses that were in no account

D1, D2, D3. Found by attacking the fix of [V3](bug-V3-values-in-no-account.md), with clients that read nothing. The figures are peaks of resident memory.

| id | how it showed | cause | fix | then |
|---|---|---|---|---|
| D1 | 1,000 repeats, under one request id, of a deletion of 20,000 keys with `prev_kv` took a node of 512 MiB past 1.5 GB. | What a write replaced was not weighed, and the finished response then waited for room. | It is weighed as a range is. | 331 MiB |
| D2 | 8,000 JSON reads of 31 KiB took that node to 717 MiB. 15,000 reads took a proxy with 64 MiB in flight to 873 MiB, and 8,000 as JSON to 1,324. | Only a response that the node built was counted from 4 KiB, and others from 32 KiB. A write's waited for room in no account. | All count from 4 KiB. One that is at hand borrows its room or is dropped. | 438, 194 and 552 MiB |

**Tests.** `TestWhatAWriteReplacedIsWeighed` in internal/kv/store, and `TestUnreadResponsesOfAFewKibibytesCountAsBytesInFlight` in internal/server/etcdapi.

**Cost.** A deletion whose `prev_kv` is more than its client's share ends with the error that says it was applied. At a proxy, a write whose response finds
neither room nor an overdraft gets `request timed out` at once, where it waited for up to 20 s.

**D3.** 8,000 JSON watches that did not read events of 31 KiB took a node of 512 MiB to 606 MiB at once, and to over 800 within seconds. Each has a window of 64 KiB towards the gateway
and one response as JSON, and only those of 32 KiB or more are announced and paid for. Charging smaller ones once they had arrived was tried, and did not lower the peak.
Nor could any charge for events have done: the 8,000 took 417 MiB before the first, over half of it in stacks. So each of the gateway's streams now counts as ten against `--max-streams`,
where it counted as two, and the rest are refused with 429. The peak was then 377 and 393 MiB.
`TestSmallEventsThatAreNotReadAsJSONStayWithinTheMemory` in test/abuse no longer requires that all 8,000 be let in. It asks from eight addresses, so as to fill the whole limit, and waits for the events to pile up.
It fails without the fix. The cost is a fifth as many JSON streams: about 1,600 for one client at 512 MiB, and 39,000 at 12 GiB. Each may carry many watches.

On a busy machine that test once got only 458 watches. A stream was charged in three steps, and the last could refuse it. So a burst filled the limit with streams that were nearly in, and those then turned each other away.
Ten bursts side by side got 919 to 1,792 watches. Counting the last step without refusing gave about 2,050, but could use up what is kept for modest clients, and a put was refused.
The last two steps are now one (`TestAJSONStreamThatHasBeenChargedForIsNotRefused`).

**Attacked.** Twenty JSON watchers at a proxy with 8 MiB in flight each got all of 25 events of up to 1 MiB, in order. But clients that read everything can meet the cost above: see [U1](bug-U1-a-write-behind-lists-at-a-proxy.md).

**D3, attacked** with real processes. JSON watches filled the limit of a node and of a proxy three times over. Each that was let in got its event, and all places came back.
A second reader ran the changed test: 804 MiB without the fix, 398 with it, and 378 from one address, as it first was.
