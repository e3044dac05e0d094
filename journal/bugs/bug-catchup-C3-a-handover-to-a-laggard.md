# catchup-C3: a starved leader hands over to a voter that is behind

**Found by** an independent study of catching up, on v0.5.0. It was K57.

**How it showed.** Writes waited for 2.3 to 3.8 s, where a handover to a current voter takes 0.3 s.

**Cause.** `askPaces` asked every voter, and one that is behind is short of work, so it looked the quickest. `HandOver` accepted a voter that lags by up to 6 s, and `largerSuccessor` took the first such.

**Fix.** The leader measures each follower against the commit.

| path | now |
|---|---|
| for want of processor time | Only voters within 0.2 s are asked, at three looks in a row. |
| that, or `MoveLeader` | The handover waits until the successor is within 0.5 s, for up to a lease, and only then rehearses. A refusal would have failed an operator's call for any passing lag. |
| the leader is too small | It chooses among those within 0.5 s. |
| it stops, or has lost the bucket | Unchanged: it must go, and has always taken the furthest node that can lead. A story now holds that for the stop. |

**Whether a handover for processor time pays at all** is in [1510](../1510-the-leader-says-who-is-behind.md).

**Cost.** Under load, `MoveLeader` to a node that stays over 0.5 s behind the commit times out.

**Tests.** In test/sim, `TestWritesGoOnThoughTheLeaderIsToHandOverToAVoterThatIsBehind`, `TestAHandOverWaitsUntilTheSuccessorIsNear` and `TestALeaderThatMustGoChoosesTheVoterThatKeepsUp`, with two planted mistakes.
`TestAVoterThatTrailsIsNotAskedForItsPace` in `internal/node`. In the study's rig, on six cores, the worst second's p99 was 0.18 s with no handover, against 3.5 s with one. That is one run each.
