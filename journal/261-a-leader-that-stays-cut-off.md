*From a branch that never landed. Not ported as it stands. [R1](bugs/bug-R1-a-head-that-is-put-back.md) has what was done about it.*

# A leader that stays cut off, and whose head is put back

Decision: a leader without its voters reads the nodes' records before each use of the head, and not only once. 2027-01-05. Stands.

[Page 195](195-attacking-the-fixes.md) had such a leader read the records once, a second after it was cut off, and said that only that second was left open.
**That was wrong.** A leader that passed the read, and was replaced later, never read them again while its lease lasted. We had the simulated bucket refuse writes for two
seconds to put the takeover off, and then put the old head back. The old leader answered a stale read in the first seed.

| option | why not, or why |
|---|---|
| Read the records after each put that is made without a quorum | The put has by then named a second branch. And a successor confirms writes before its record lands, so a gap remains. |
| Have a successor land its record before it serves | It adds a put to every failover, to guard against an operator's mistake. |
| **Read the records before each read of the head, and send a put only within a second of such an answer** | It takes a few lines. The second counts from the answer's arrival, so a slow bucket cannot starve it, which page 195 had feared. |

Each half has a planted mistake, and `TestALeaderThatIsReplacedLongAfterItWasCutOffDoesNotGoOnEither` catches both.

The gap of about a second is not closed, and we found no simple rule that would close it. A put that is already on its way lands if the head that it expects is put back, whatever its
sender has learned since. [The guide](../docs/operate/recovery.md#what-cannot-be-noticed) now states the gap as it is.
