# N12 and reports-U3: a slip in the settings made an empty store answer for a full one

**Found** by the author of [the first run](../600-a-first-run.md), who left N12 as a limit, and by an independent test that tried other projects' bug reports (reports-U3).

**How it showed.** `cairn serve` with a forgotten `--bucket` made a cluster and answered from it. So did a single node whose environment file was saved with CRLF: it made `data\r` beside `data`, and was ready at revision 1.
A mistyped `--data-dir`, or a volume that was not mounted, did the same.

**Cause.** A node with no bucket took any empty directory for a first run.

**Fix.** It does so only if it has no settings at all. Otherwise it exits, and names the two ways to ask: `cairn init` on the directory's `bucket/`, or `--init-if-empty`.
A path with a character that does not show is refused even then ([reports-U5](bug-reports-U5-characters-that-do-not-show.md)).

**Missed at first (answers-5).** An independent test of the fix gave only `CAIRN_BUCKET_URL`, which sets no flag, and got an empty store. Any `CAIRN_` variable, and `ETCD_DATA_DIR`, counts as a setting.

**Turned down.** More signs of a larger cluster, such as `--name`: a mistyped directory shows none. Refusing only a directory that does not exist: a mount point exists.
Trimming the value: a node that has run in `data\r` has its writes there.

**Two runs that look alike.** `cairn serve` with no settings in a new working directory is a first run, or a slip. So is an embedded node whose program names a new `DataDir`; a program has no step that is run once,
and would call `Init` at every start. Both make a store. The first listens only on loopback.
That tester agreed on the first, and says that `embed` could still make a program ask. That is left to try.

**Cost.** A single node with settings takes one more step, once. Scripts that start such a node afresh, those that first showed reports-U3 and reports-U4 among them, need `CAIRN_INIT_IF_EMPTY=true`. With it both pass.

**Tests.** `TestASlipInASingleNodesSettingsMakesNoEmptyStore` in test/e2e, and `TestOnlyANodeWithNoSettingsMakesAStoreUnasked` in cmd/cairn.
