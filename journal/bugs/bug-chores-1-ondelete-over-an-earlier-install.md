# chores-1: Kubernetes refused `OnDelete` over an earlier install

**Found by** an independent test of the upgrade's steps, with a real API server. [The fix of W1](bug-kubernetes-W1-a-rollout-in-an-outage.md) caused it.

**How it showed.** The manifest, and the chart with `updateStrategy=OnDelete`, could not be applied over those of 13136ef0.

**Cause.** Kubernetes had filled in `rollingUpdate`, which is allowed only with the old type. An apply keeps what it does not name.

**Fix.** Both set it to null. That mends `kubectl apply`, and Helm with `--server-side=false`. A server-side apply cannot remove a field that it never set, so that takes one `kubectl patch` first, which is a step of the upgrade. All were run on 1.34.

**Tried and dropped.** With `partition: 0` in the chart, a server-side apply could change the type later, though not straight from 13136ef0. But each upgrade would then contend with a partition that an operator had set by hand.

**Test.** `TestOnDeleteRemovesTheSettingsOfARollingUpdate` in deploy/release. It checks only the text, since the tests have no API server that merges.
