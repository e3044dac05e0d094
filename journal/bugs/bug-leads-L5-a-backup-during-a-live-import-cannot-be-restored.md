# leads-L5: a backup during a live import reported what no restore takes

**Found by** a reading of the code, and shown by an independent test on v0.5.0.

**How it showed.** `backup` and `verify` called a revision sound, and `restore` refused it as from before the switch.

**Cause.** Only the restore looked at the state's `Source`.

**Fix.** A copier claims nothing until the backup has the switch. It reads the newest snapshot's meta once, and during an import each new chunk's effects. `verify` says which revisions lie before the switch, and fails if all do. To make such a state restorable was no option: its keys name leases that it lacks.

**Test.** `TestNothingIsReportedBeforeTheSwitchFromEtcd`.
