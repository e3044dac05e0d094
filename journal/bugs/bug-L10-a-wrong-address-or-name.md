# L10: misleading advice for a wrong --peer-advertise or a duplicate --name

**How it showed.** A node with a wrong `--peer-advertise`, beside a healthy cluster, said to start the voters or to replace them with empty nodes.
Two processes with one `--name` displaced each other, and warned of it only by chance.

**Cause.** The advice took a voter that is not heard for one that is down. And a displaced process writes its own record before it reads the others'.

**Fix.** A node that sees the lease being renewed, three seconds or more after it lost the leader, says that the cluster works and names both flags. Until then the older advice stands.
Any node that sees two processes take turns under one name warns of it. They still displace each other until one is stopped.

**Tests.** `TestANodeThatHearsNobodyBesideAWorkingClusterDoesNotBlameTheVoters`, which failed before, and `TestANodeWarnsOfTwoProcessesThatTakeTurnsUnderOneName`, in `test/sim`.
In a run with real processes, the leader warned two seconds after the duplicate had started.

**Cost.** None.

**Attacked.** The test of the warning fails with it turned off.
