# Only `cairn init` makes a cluster

## The problem

An outside check of v0.2.0 replaced a machine and mistyped its prefix. The node found the prefix empty, founded a cluster, and was ready.
A stock client with all three endpoints found no key in 15 of 40 reads, and 11 of 40 confirmed writes missed the real cluster.

## Options

An empty disk and an empty prefix look the same at a first start and after a typo, so the knowledge must come from the operator. None of these was timed.

| option | verdict |
|---|---|
| Log loudly on founding | The writes still go astray. |
| A flag on `serve`, like etcd's `--initial-cluster-state` | It stays in the unit file, which the replacement gets too. |
| Give each node the cluster's id | One more value to hand round, and the first start still needs an exception. |
| A command, run once | Chosen. It is in no node's configuration. |

A node waits, and does not exit, so the order of `init` and `serve` does not matter and no supervisor backs off. It makes one get a second.
`init` puts the head if absent, so of racing calls one wins. That head is released and has no voters, so the first leader's `--replicas` decides, as before.

The Kubernetes manifest has no init container on purpose: it would run for the mistyped replacement too.

## Beside it

Any unknown name under `logs/`, `nodes/` or the data folders was blamed on another version of Cairn, such as somebody's `logs/access.log`.
Now only a name with a range of entries in it is. Cairn never reads or deletes the others.

`test/cluster` runs `init` as the first member starts, and not with the emulator, since many tests first import into the prefix. It takes
"unknown command" for a build that founds by itself, so the benchmarks still start v0.2.0.

The tests are in `test/e2e/init_test.go`. `TestBucketThatMishandlesConditionalPutsIsRefused` now demands the refusal of `init`, and of a node after it.
