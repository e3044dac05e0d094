# The manual, followed to the letter

Decision: the manual states the steps that lie between its pages, such as what to wait for and how to depend on the module. 2027-01-10.

## What was tried

The manual had just been rewritten, and its tests check links and names but not whether a page can be followed. So its commands were pasted into a fresh clone, with no look at the source, against the emulator on one busy machine. Each was run once.

| procedure | result |
|---|---|
| The quickstart | It works. A write just after the leader's death took 0.25 s. |
| Three nodes with TLS and users, a watched compare-and-set, and a killed leader | The watcher had every event once. |
| A backup, a restore to its end and to a time, and `cairn undo --by` | The keys were as expected. |
| An upgrade from v0.4.0 under one writer, and the way back | Writes stopped for 1.8 s. All 2,550 confirmed writes were there after each move. |
| Finding and limiting a user who lists 15 MB a second | `cairn top` named it, and a limit held it to 1 MB a second until it was removed. |
| An import from etcd 3.4, and a single node's move to a bucket | The keys kept their revisions, the import its lease, and the move its history. |
| The runbooks for a full quota, a lost head, two lost voters and an outage of the bucket | Each led back to a working cluster. |
| The Go snippets of the guide, in another module | They ran, once the two gaps below were filled. |

The live import, encryption, the packages, systemd and Kubernetes were not tried.

## What stopped a reader

No procedure lost a write or gave a wrong answer. Most stops came from what an earlier page had set up.

| stop | what was done |
|---|---|
| No page said how another module can import package `client` or `embed`. | The guide gives the `replace` directive. |
| The snippet for `Resolve` did not compile, and did not say why it needs a second context. | It is now whole. |
| The quickstart read a key before the rebuilt nodes were ready, and timed out. | It says to wait. |
| Once `ETCDCTL_ENDPOINTS` is exported, `etcdctl` refuses every later example that has `--endpoints`. | The quickstart unsets it. |
| `cairn serve` makes no store once it is given another port. | The quickstart names `--init-if-empty`. |
| The emulator's page did not say how it names files, or how to end an outage. | It does now. |
| On a cluster with TLS, the runbooks' bare `cairn` commands failed. | The page on deploying gives the credentials once, for the environment. |
| The preview of a restore failed on a cluster with users, and `cairn backup --follow` took a node's HTTP port. | The page on backups names `--user`, and uses another port. |
| The way back from an upgrade never stopped the nodes, and ran the new binary's `import`. | The steps say both. |
| The large cluster's disks were smaller than the same page's rule for disks. | The table follows the rule. |

Three of the program's messages misled too, and this change leaves them as they are:

- A command that calls a node with TLS, but has no `--cacert`, fails with `error reading server preface: EOF` and does not mention TLS.
- After an import or a recovery, `cairn status` shows history from a revision that has been compacted.
- `cairn limit remove` says that there are no limits to show, although other prefixes or users still have some.
