# K2, O5, F1: advice that loses nothing

**How it showed.** All nodes crashed and one machine never came back. The other two waited for ever, even beside a spare, and the only advice was `cairn recover`.
An empty node under the missing name would have ended the wait in seconds, with nothing lost.

**Cause.** Rule (c) needs an answer under every voter's name. That stays: it is what guards against a disk that was rolled back. The advice was wrong.

**Fix.** While a voter is silent, the log, `/readyz` and the guides say to start it, or an empty node under its name, and to check `--peer-advertise`.
Nodes name `cairn recover` only once every voter's node has answered their own attempt and too few disks remember.

**Test.** `TestNodesAdviseARecoveryOnlyWhenAnEmptyNodeWouldNotDo`, in `test/sim`. The original reproductions pass.

**Cost.** None. The wait itself remains, until somebody starts that node.
