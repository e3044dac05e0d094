# chores-2: `upgradeWhileNotReady` held for every later upgrade

**Found by** an independent test of the upgrade's steps, with a real API server. It was a hole in [the fix of W1](bug-kubernetes-W1-a-rollout-in-an-outage.md).

**How it showed.** After one upgrade with the value, later ones went ahead with no pod ready.

**Cause.** Helm keeps a release's values under `--reuse-values`, and whenever an upgrade gives none.

**Fix.** The value is the revision that the upgrade will make, which the refusal names. With that number the finder's script passes.

**Cost.** None.

**Test.** `TestNoChangeStopsAPodWhileAnotherIsNotReady` in deploy/release has a value that was for another upgrade.
