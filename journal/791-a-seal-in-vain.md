# A voter that sealed in vain, and a death in the first second

Decision: an heir passes over the turns that any voter has sealed, and a bound leader keeps its voters until that heir comes. While the line is open, a voter times a new leader at once. 2027-01-08. Stands.

All of it applies only with `--succession`.

## The seal

[737](737-a-check-of-the-line.md) had allowed `TestAVoterThatSealedForAnHeirWhoNeverCameIsBroughtBackInAnOutage` 9 s in place of 6, and [731](731-a-second-reading-of-changed-tests.md#a-limit-that-was-fitted) found that limit fitted to the result. The limit is 6 s again.

| cause | now |
|---|---|
| The leader waited 3 s before it stepped down, as it must for a bid. | A bound one waits half a second, since an heir needs no put. |
| The next heir took a turn that the voter had sealed too, so it all began again. | A node's status says what it has sealed, and the heir takes a later turn. A voter that has just sealed for an heir does not outbid it at once. |
| In an outage's first seconds the leader shut the line to drop that voter, and the put stayed in doubt. That was known issue H37. | It keeps its voters and the line. |

That story and H37's, which is no longer marked as failing, pass 200 tellings each. We did not time the three changes apart.
In the model too an heir may now pass over the turns that another has sealed.

## A leader's first second

An heir that fell silent before it had called anybody a voter cost 1.9 s. A voter now goes by the head too.
`TestAnHeirThatFallsSilentInItsFirstSecondIsReplacedAsSoonAsAnyLeader` requires service within 0.3 s of a pause at 0, 20 and 500 ms, and passes 200 tellings.

We first did that for every leader. It would help the winner of a bid too, but it changes the default protocol, so it now holds only while the line is open.

## An outage's first second

That is another matter, and is not mended. `auto` opens the line once a put has gone a second without landing, and a leader that dies before then is replaced only when the bucket is back.
These are simulated runs with the shipped settings, as in [700](700-the-line-of-succession.md), and a leader that falls silent. Each that an heir saved had a gap of 0.21 to 0.24 s.

| seconds into the outage | 0.1 | 0.5 | 1 | 1.5 | 2 to 3 |
|---|---|---|---|---|---|
| saved of ten, with `auto` | 0 | 1 | 2 | 9 | 10 |
| with `always` | 10 | 10 | 10 | 10 | 10 |

Opening at the first failed put would narrow that window, and could not close it. With 1% of requests failing it would keep the line open for much of the time, which is what `always` is for. We did not build it.
