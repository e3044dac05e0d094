# 961. A spare lease id

**The problem.** All copies of a grant must name one lease, so a node made its id from the request's nonce. Another user who knew the nonce could take that id first, by choosing it or by using the same nonce.
The grant then failed, even under an id that names its sender. If he took it after her lease had ended, her repeat was told that her lease lived.

| option | why not |
|---|---|
| Hash the user's name in | He knows that too, and copies can come as different users. |
| Hash the policy's salt in | It changes when authentication is turned on again, and a repeat would then name another lease. |
| The leader tries the next id, and the next | He can take thousands in a row, and a repeat must still learn which was used. |
| Every receipt of a grant keeps its lease's id | It costs each grant 16 bytes of memory, for a case that takes an attacker. |
| **A random spare, which the receipt keeps only if it was used** | Chosen. |

The spare is in the proposal and not in the command, so digests are as they were. The receipt keeps it as its sight, so no stored format gains a field, and old receipts mean what they did.
A state's note of which request made a lease now covers the user too. A node that has loaded a snapshot lacks that note, and still takes a lease with the same id and TTL for the repeat's own.
The TTL that it then tells is true of that lease.

**Tests.** `TestAStrangerWhoKnowsAGrantsIDCannotTakeItsLease` and `TestARepeatedGrantIsNotGivenALeaseThatAStrangerMadeWithItsNonce` failed before.
