# More responses that were in no account

D1, D2, D3. Found by attacking the fix of [V3](bug-V3-values-in-no-account.md), with clients that read nothing. The figures are peaks of resident memory.

| id | how it showed | cause | fix | then |
|---|---|---|---|---|
| D1 | 1,000 repeats, under one request id, of a deletion of 20,000 keys with `prev_kv` took a node of 512 MiB past 1.5 GB. | What a write replaced was not weighed, and the finished response then waited for room. | It is weighed as a range is. | 331 MiB |
| D2 | 8,000 JSON reads of 31 KiB took that node to 717 MiB. 15,000 reads took a proxy with 64 MiB in flight to 873 MiB, and 8,000 as JSON to 1,324. | Only a response that the node built was counted from 4 KiB, and others from 32 KiB. A write's waited for room in no account. | All count from 4 KiB. One that is at hand borrows its room or is dropped. | 438, 194 and 552 MiB |

**Tests.** `TestWhatAWriteReplacedIsWeighed` in internal/store, and `TestUnreadResponsesOfAFewKibibytesCountAsBytesInFlight` in internal/etcdapi.

**Cost.** A deletion whose `prev_kv` is more than its client's share ends with the error that says it was applied. At a proxy, a write whose response finds
neither room nor an overdraft gets `request timed out` at once, where it waited for up to 20 s.

**Still open: D3.** 8,000 JSON watches that do not read events of 31 KiB take a node of 512 MiB to between 527 and 606 MiB. Each has a window of 64 KiB towards the gateway
and one response as JSON, and only those of 32 KiB or more are announced and paid for. Charging smaller ones once they had arrived was tried, and did not lower the peak.
`go test ./test/abuse -known -run TestSmallEventsThatAreNotReadAsJSON` shows it.

**Attacked.** Twenty JSON watchers at a proxy with 8 MiB in flight each got all of 25 events of up to 1 MiB, in order. But clients that read everything can meet the cost above: see [U1](bug-U1-a-write-behind-lists-at-a-proxy.md).
