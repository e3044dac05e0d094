# Making the simulation find things

The protocol had never run under faults when the simulation was written. Its first 500 seeds found no lost write and no
stale read, which could as well have meant that it was blind. So the measure of every choice below is how often it catches
a bug that was put in on purpose. [The design](../docs/design/testing.md#the-simulation) describes the result.

## Which faults, and when

Seeds out of 4,000 that catch each of three mistakes from `test/sim/mistakes_test.go`, made by hand in a copy of commit
"test/sim: start each search at a seed that caught its mistake" and counted with
`go test ./test/sim -run TestSeeds -seeds 4000 -failures 4000`:

| mix | rule (c) with only `r` answers | new voters need not hold the log | put before sealing |
|---|---|---|---|
| 2 to 7 kinds of fault a seed, some aimed at protocol steps | 3 | 16 | 76 |
| the same, none aimed | 5 | 5 | 86 |
| all kinds in every seed, some aimed | 14 | 24 | 44 |

We had expected both a few kinds a seed (swarm testing) and aiming to win everywhere. Aiming helped only with the change
of voters, and all kinds together beat the swarm on two of the three. So 40% of seeds now use all kinds. The counts are
small, and differences like 3 against 5 mean nothing.

## What chance does not reach

Three of the model's mistakes escaped 3,000 seeds each: rule (b) without having led, a winner that leads after sealing,
and a timed read while leaving bucket mode. Each needs a reply from the bucket to be lost for seconds while other things
happen in order. They are scripted in `races_test.go`, as is rule (c) with old answers, which we did not try by chance.
A clean million seeds therefore says little about bugs of that depth; there the model and the stories carry the weight.

Scripts go blind too. Two of the four at first passed with their mistake in, and one went blind again when its load was
changed, because the leader gave way before the race began. So each story that guards a bug is run against that bug.

## Cost

A profile showed 36% of the time in decoding heads from JSON, mostly in polling. The protocol's own reads of the head now
get the copy that was decoded when it landed. Restores and every put still go through the archive. With that, 60,000 seeds
took 2,020 core-seconds.
