# What a voter's restart waits for

Decision: read the identity in three round trips and not five, and leave the rest. The goal of 1.5 s stays missed. 2027-01-10.

The emulator's log of one restart, with 1,000 keys and its default latencies, shows about sixteen requests in a row, of 175 ms each.

| step | round trips |
|---|---|
| the head, before the log may be opened | 1 |
| the head, the records' listing, the records, and the head again | 4 |
| the identity: the head, its record, the mark of a move (a get and a listing), and the anchor | 5, and now 3 |
| beside those nine, the identity once more and then the probe | |
| the node's record, which the others read, beside its restore | 2 to 3 |
| the leader's rehearsal, and the head that gives the vote back | 3 |

Both builds ran side by side, eight restarts each, on a machine whose load average was 370. The median went from 4.3 to 4.1 s, which is within that noise. At a load average of 245 the old build took 3.1 to 3.8 s.

Each read that remains is ordered after another for the sake of a copy or of a head that is put back. Dropping the two that might be spared would leave about twelve, or 2.1 s.
So 1.5 s needs a voter that keeps its seat across a restart, or one that the leader takes back on a pass while its checks go on. Neither was built, and 6,000,000 keys were not run.
