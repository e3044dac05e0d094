# Five stories fail on seeds that CI does not tell them with (open)

**Found by** a change to the simulation. It gave a node one more step whenever a stream to it opened, which shifted every later random draw. Five stories then failed among their usual seeds.

**Wrong guesses.** The new link that the step announced, and the rule for refused connections. With the same input given outside a step, the usual seeds pass.

**They are not new.** With `-tellings 150`, 7e9f140d and today's code first fail at the same seeds and the same simulated times:

| story | seed | what is not so |
|---|---|---|
| `TestAKeyLeaseThatIsRenewedAsALongCutEndsGainsNoneOfIt` | 61 and 130, one for each variant | the key lease has expired |
| `TestAVoterThatHasSavedItsLogVouchesForNoCaretaker` | 17 | the other two answer every read |
| `TestALateBidderKeepsWhatItAcknowledgedThoughItNeverHearsOfTheCommit` | 254 | it has the first entry |
| `TestALightNodeGetsOnlyTheValuesThatItWants` | 31 | the leader serves its own zone |
| `TestWritesThatAreHandedBackAreServedBeforeNewerOnes` | 29 | a write that has waited longest is served |

**Not traced.** Each is a story's own expectation, and none is a check of safety. The third is a step that sets the story up. The others may be faults of the product: a lease that lives too long, reads that stop, an unexpected route, and an unfair queue.
