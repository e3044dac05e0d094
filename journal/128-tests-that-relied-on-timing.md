# Tests that relied on timing to set their scene

Decided on 2027-01-05: these tests were wrong, and are replaced by ones with the same checks and limits. Stands.

The README's test command failed on two and on four cores. Three of the causes were in the system
([125](125-two-signs-of-a-death.md), [126](126-streams-outlast-the-leader-timeout.md), [127](127-listing-the-past.md)). In those below,
Cairn did as its documents say, and the test had relied on timing to set its scene. This page continues [69](69-corrected-tests.md).

## The status of a cluster that is gone

`TestStatusWorksUntilAndAfterTheLastNodeIsGone` stops one node, kills the other two in turn, and expects `cairn status` to
warn that later writes may be on the voters' disks alone. It failed 3 times in 30 on four cores.

If the follower was killed first, the leader outlived it by 15 ms. With two voters a leader drops them as soon as the other is gone, so that
the bucket can confirm writes. Its put had left before it died, and `cairn status` said, truly, that the bucket had every
confirmed write. To make the leader wait would lengthen a real outage for a test's sake.

The test now cuts the nodes off from the bucket before it kills them, which is how two deaths at one instant look from there
(6c32759). Its assertions are unchanged. The outcome that it used to meet by accident has a test of its own,
`TestStatusSaysThatTheBucketHasEveryWriteIfTheLastNodeOutlivedTheOtherVoter`. Each passed 60 times in 60 on four cores.

## The overloaded leader

`TestWritesThatAnOverloadedLeaderTurnsAwayNeverApplyThoughItDies` needs a recorded write to be in the leader's line at the instant
of a pause. A crowd of 300 callers was meant to keep the line full. But each of their transactions walked 800 keys at most,
and on a few cores the leader decided them faster than the callers could send them. One run on two cores paused a healthy
leader for two minutes and never found a write in line.

Each of those transactions now has 120 range compares instead of 2 (676b3d4). With `-full` there are 50,000 keys, and it stays at 2. The
pauses, the limits, the recorded load and the checks are the same, and the story still fails if its leader is deposed. These are the
pauses that it took to have a write turned away, three times in each of four runs, all with the fix of [126](126-streams-outlast-the-leader-timeout.md):

    taskset -c 0-1 go test ./test/faults -v -run Overloaded -count 4

| cores | 2 compares | 120 compares |
|---|---|---|
| 2 | 7 to 53, and two runs ran out of time | 1 or 2 |
| 4 | 2 to 22 | 1 or 2 |
| 32 | not run | 1 |

A run now takes about 25 s rather than 40 to 175. Six at a time on two cores passed 12 times in 12, where 5 in 12 had failed.
With a leader changed to decide the writes that it turns away, the story fails, by "writes apply whole and once".

## The disk that is rolled back

`TestAllNodesKilledAtOnceSurviveOneRolledBackDisk` failed once, in the whole suite on four cores. It began by copying the leader's disk,
for which the harness pauses the process. The copy took 646 ms, so the followers rightly began a takeover. In the midst of that the story cut
off the bucket and paused a follower, and then waited for writes. There can be no new leader without the bucket.

The copy now comes after the outage and the follower's pause instead of before them (a87228b). One follower cannot depose a leader, however long the
copy takes. The faults are the same, and writes are still confirmed after the copy, so that one disk alone holds them at the end.

## The restore of nothing

`TestRestoreFromALiveClusterHoldsExactlyTheKeysOfItsRevision` failed once, in the whole suite on two cores, with "the 0 keys restored as of
revision 1 are not the 0 of the history". The restore was exact. The story had killed the leader 2.1 s after the first write, and no head named
that write yet: it waits a second to be flushed, and then takes two puts of up to 300 ms each, or more if one fails. The story rightly refuses to
count a restore of no keys as proof. It now waits until its first writes are in the bucket before it begins (52d397b), and is otherwise the same.

## The node that was not stranded

`TestANodeStopsServingWhileItIsStranded` failed once on two cores. It killed the leader and then a follower, 18 ms apart. In between, that
follower sealed the epoch for the survivor, which took over and rightly went on serving. The test now waits for three voters, and pauses both
victims before it kills either, under a leader timeout of 5 s so that the pauses depose nobody (9db36b4). What it demands of the survivor is the same.
