# `cairn dev`: children tied by pipes

**Problem.** A node flushes to the bucket as it stops, so the emulator must outlast the nodes. But Ctrl-C signals
the terminal's whole process group at once, and a `cairn dev` that is killed with -9 can't put anything in order.

This was decided by reasoning, and only the last option was built.

| option | verdict |
|---|---|
| The emulator and nodes as goroutines | One can't then kill a node to see what happens, which is the first thing people try. |
| Own process groups, and signals from the parent | Right for Ctrl-C. After `kill -9` of the parent everything stays running and holds the ports. |
| The same with `Pdeathsig` | Linux only, and all children get the signal together, so the nodes lose their bucket. |
| **Own process groups, and a pipe to each child** | Chosen. |

Each child stops cleanly when its standard input ends, and the kernel closes our end however we die. The order
needs no supervisor: every node inherits the writing end of the *emulator's* pipe, so that one ends only when the
parent and the last node have gone. A normal stop closes the same pipes, so there is one way to stop, and it is used
every day. A child that takes more than 30 s exits by itself, because there may be no parent left to kill it.

Children log to files, not through the parent: a Go program that writes to a broken standard error dies of
SIGPIPE, which would cut the clean stop short just when the parent has gone.

`TestNodesStopBeforeTheEmulatorAndNothingIsLeft` sends SIGINT and SIGKILL to the group, and checks that each
node's last put reached the bucket and that no descendant remains.
