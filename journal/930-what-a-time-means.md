# What a time means

Decision: `--time` answers only from what the history proves, and otherwise names two revisions. 2027-01-10. It replaces the lookup of [103](103-wrong-clocks.md).

## The problem

An entry was stamped when it was made, by one clock. So a deletion that waited out a stall counted from before it ([audit-5](bugs/bug-audit-5-a-write-that-committed-after-its-time.md)),
and a leader whose clock was behind gave a later state ([stamps-1](bugs/bug-stamps-1-a-clock-that-was-behind-was-believed.md)). In both, two different runs left the same bucket.

## The promise

The state of a time has every write that had committed by then, and none that committed over a second later. Without that second, a busy cluster
would have to record every commit, or refuse nearly every time.

## When an entry committed

| option | verdict |
|---|---|
| The commit index, beside each stamp | Not enough. On a quiet cluster the next entry comes ten minutes later, and says only that the last had committed by then. Every time in a pause would be refused. |
| **The latest commit, and how long it took** | Chosen. It is two bytes, and a duration needs no second clock, so a later leader can pass it on. The head has it for an entry that none follows. |
| An empty entry after each burst | It adds a write to a quiet cluster, and a put where there are no voters. |
| Only late commits | Silence would be the proof, and a leader that dies is silent too. |
| What a follower saw | It knows when an entry arrived, and not when it was made. It would spare a refusal only for the last second before a crash. |

The first attempt used only the durations, and failed audit-5's test: the stall ended 3 ms after the time, and the next write committed together with the deletion. An entry that was made after
the time, and names an earlier commit, now shows too that nothing later had committed.

A commit that is recorded as late leaves the write out only if a later entry of the same leader records it. A paused leader can commit an entry that its heir confirmed long before, and still put a head.

## Whose clock

| option | verdict |
|---|---|
| The times that the store gives the chunks | They need no new field, but a backup, a copy and a change of key all lose them, and a backlog looks like a clock that is behind. |
| Correct every stamp to the store's clock | A store with a wrong clock would then give wrong states where right leaders gave right ones. |
| **Record the difference, and believe neither side of one** | Chosen. It is one byte. An entry was made between the two times, and the entries' count of elapsed time narrows that from the nearest stamps that agree. So a short spell of a wrong clock still gives exact answers. |

A node reads the store's clock by listing its own record just after it has put it, every ten minutes. The reading allows a second each way for rounding, and the time of the two requests, which is at most 3 s.
A node and a directory share one clock. If that is set back, believed stamps contradict each other, and every time in that history is then in doubt by that much.

## Old history

Formats 10 and 11 have neither field, so nothing there bounds a commit or a clock. Every time in it is refused, with the revision that the stamps suggest. To answer with a warning is what was wrong before.

## Cost

An entry grows by three bytes, or four if a commit took over 127 ms. A lookup reads the ends of about a dozen chunks, and the few chunks around the time.

## What it assumes

One of the two clocks is right, to within the reading's error. Nobody shows an entry before its leader has committed it.
Entries that change no key cannot be chosen by `--revision`, so where only such entries are in doubt, their stamps decide.

## Tests

The simulation's nodes compare their clocks only in the stories about times. Three more bytes in each entry gave seeds-2 another run, in which its bug did not show.
Those stories let the store agree with a wrong clock, so that they still depend on the rules that they were written for.

`TestEveryTimeGivesItsStateOrNamesRevisionsAroundIt` draws stalls, takeovers and wrong clocks, and checks each answer and each refusal against the truth. A healthy run must have no refusal.
Two tests of the old lookup are gone. `TestATimeThatTwoLeadersHaveStampedIsRefused` became `TestATimeThatTwoLeadersHaveStampedBelongsToTheOneThatAgreedWithTheStore`, which wants the exact revision.
`TestATimeAfterTheStampsWentBackIsNotRestoredWronglyInSilence` checked the warning, and the drawn test now allows no wrong state at all.
