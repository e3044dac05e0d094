// Package ops checks what an operator sees and is given, with the operator's own
// tools: the status page in Chromium, the metrics and alerts under promtool, the
// unit under systemd-analyze, and the load balancer's recipe in HAProxy. The tests
// have a build tag, since they need those tools. test/ops/run installs them, and
// runs the tests.
package ops
