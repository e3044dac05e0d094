# Trying to break the door, the takeover and conditional puts

Decision: an upload whose copies collide goes on with one at a time, and responses that stand still are no queue. 2027-01-08. Stands.

## What broke

**An encrypted cluster stopped flushing on a store that answers 409 to all conditional puts that overlap.** A slow upload gets a second copy after 3 s, and an encrypted chunk's put now has a condition.
So each copy failed the other, and was replaced while that one still ran. With the emulator's `conflicts` and 250 KB/s, a value of 1 MiB was flushed after 7 s without a key, and not within 30 s with one.
An upload that has been told of a conflict now gets no second copy. It took 14 s (`TestASlowChunkGoesUpThoughTheStoreRefusesCopiesThatOverlap`).

**A paused client got an honest heavy one refused.** Its 6,000 unsent responses took no place, but they made the queue too long, so another's 3,000 writes looked like growth. Those refusals then kept the door narrow until a trial.
In 200 plays of the door alone, they went on for 4 to 10 s. Beside 1,500 unsent there were none. A count that has not changed for 0.4 s is now left out (`TestAClientThatHasStoppedDoesNotMakeAnothersTurnAnOverload`).
In an overload it should change at every look. We ran [the benchmark](760-the-queue-behind-the-door.md) with gRPC's client only on four cores in all, three times each by turns.
Before, 55, 61 and 60% were confirmed, and 165, 135 and 9,495 calls failed. After, it was 72, 72 and 68%, with 9,893, 1,077 and 1,289. The generator itself lagged by 1 to 4 s, so that does not tell the two apart.

**A copy from before a change of the key could replace one from after.** Had that put landed late, it would have brought the old key back, since nothing changes the ETag of an object that has the new one
(`TestACopyFromBeforeAChangeOfTheKeyDoesNotReplaceOneFromAfter`). A late put of a saved log's description could do so too. That got its condition [for another reason](781-what-the-records-cost-a-takeover.md#seeds).

## Three rules are each needed alone

Their planted mistakes had come to remove a second rule too. Each removes one again, and has a new story, which passed at least 150 tellings. The old stories stay.

| rule | why the old story no longer needed it | what does |
|---|---|---|
| an idle leader's heartbeats go directly | one failed relay is now left in time | `TestLearnersKeepAnIdleLeaderThoughEveryRelayFails` |
| no put while a record tells of a later head | the leader now reads the head first | `TestALeaderThatCanReadOnlyTheRecordsRepeatsNoPutOnceTheyTellOfASuccessor`, which widens a window of 0.5 s to 6 s |
| an heir that has lost stands back for longer | two heirs fall out of step by chance | `TestFourHeirsOnSlowLinksSettleOnOne` |

With 900 ms each way, four heirs settled within 20 s in all of 40 tellings, and without the rule in 10. If that takes longer than a lease, the heir waits for the bucket, as after any such gap.

## What held

- **Refusals in the middle of a message.** Sixty callers sent puts of up to 1.3 MB, each followed by a read, at a narrow door: a node's, a node's behind a proxy, and a proxy's, with and without TLS, under the race detector.
  Of about 6,800 refused puts none had been applied. No value changed, no read failed, and 24 MiB went through afterwards, so no window was lost.
- **Repeated puts of encrypted objects** of up to 16 MiB, also over a damaged one and three at once, on a directory, MinIO, fake-gcs-server and Azurite, and on the emulator with false misses and a directory bucket's rules.
  Some calls ran out of attempts with 409 for three at once, and where over half of the puts failed. A repeat now takes three requests, and two uploads.
- **Views, gathered writes and the head of a watch response** were only read, and their tests run.
- **The new tests** of those and of the door passed on a core that they shared with twelve busy loops.

## What is left

- A client that reads nothing but goes on writing is refused, and that keeps the door narrow for other heavy ones. A paused client's responses also still count, for 5 s, while anyone else's come and go. Both are known from reading.
- **The wait of 15 s behind a proxy did not come again.** In six closed loops on four cores, the watchers fell steadily behind, by up to 42,000 writes, and were current 1 to 5 s after the last.
  In two of them the proxy or the generator was stopped for 3 s, and one lasted 35 s. So a closed loop is already more than watchers behind a proxy can take, and "before any overload" does not mean that they had been current.
