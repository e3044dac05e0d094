//go:build tools

package ops

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const (
	alerts    = "../../deploy/prometheus/alerts.yml"
	dashboard = "../../deploy/grafana/dashboard.json"
	unit      = "../../deploy/systemd/cairn.service"
	guide     = "../../docs/operate/alerts.md"
	manifest  = "../../deploy/kubernetes/cairn.yaml"
)

func run(t *testing.T, input []byte, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Stdin = bytes.NewReader(input)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

// find returns the first group of each match in the files, of which there must be some.
func find(t *testing.T, pattern string, paths ...string) (found []string) {
	t.Helper()
	for _, path := range paths {
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(read(t, path), -1)
		if len(matches) == 0 {
			t.Fatalf("%s has nothing like %s", path, pattern)
		}
		for _, match := range matches {
			found = append(found, match[1])
		}
	}
	return found
}

func TestMetricsAreCleanAndAllThatAreNamedExist(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 2})
	leader, err := c.Leader(clustertest.Context(t))
	must(t, err)
	metrics, err := leader.Get(clustertest.Context(t), "/metrics")
	must(t, err)
	run(t, metrics, "promtool", "check", "metrics")
	for _, name := range find(t, `\b((?:cairn|process)_[a-z_]+)`, alerts, dashboard, guide, "../../docs/operate/monitoring.md", "../../docs/reference/metrics.md") {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).Match(metrics) {
			t.Errorf("there is no metric %s", name)
		}
	}
}

func TestAlertsFireAndEachHasItsInstructions(t *testing.T) {
	run(t, nil, "promtool", "check", "rules", "--lint-fatal", alerts)
	run(t, nil, "promtool", "test", "rules", strings.Replace(alerts, ".yml", "_test.yml", 1))
	for _, alert := range find(t, `alert: (\w+)`, alerts) {
		if !strings.Contains(read(t, guide), "\n## "+alert+"\n") {
			t.Errorf("%s does not say what to do at %s", guide, alert)
		}
	}
}

func TestDashboardQueriesParse(t *testing.T) {
	if !json.Valid([]byte(read(t, dashboard))) {
		t.Error("the dashboard is not JSON")
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for _, query := range find(t, `"expr": ("(?:[^"\\]|\\.)*")`, dashboard) {
		rules += "  - {record: query, expr: " + strings.ReplaceAll(query, "$__rate_interval", "1m") + "}\n"
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	must(t, os.WriteFile(path, []byte(rules), 0o644))
	run(t, nil, "promtool", "check", "rules", "--lint=none", path)
}

// /readyz fails on every node during a takeover or an outage of the bucket, so it must neither route clients nor restart a node.
func TestEachProbeAsksTheCheckThatIsMeantForIt(t *testing.T) {
	for pattern, want := range map[string]string{
		`(?s)livenessProbe:.*?path: (/\w+)`:  "/livez",
		`(?s)readinessProbe:.*?path: (/\w+)`: "/readyz",
		`publishNotReadyAddresses: (\w+)`:    "true",
		`unhealthyPodEvictionPolicy: (\w+)`:  "IfHealthyBudget",
	} {
		if got := find(t, pattern, manifest); len(got) != 1 || got[0] != want {
			t.Errorf("%s is %v, want %s", pattern, got, want)
		}
	}
	if got := find(t, `httpchk GET (/\w+)`, "../../deploy/haproxy/haproxy.cfg")[0]; got != "/serving" {
		t.Errorf("HAProxy asks %s", got)
	}
}

func TestUnitIsValid(t *testing.T) {
	binary, err := cluster.Build()
	must(t, err)
	path := filepath.Join(t.TempDir(), filepath.Base(unit))
	must(t, os.WriteFile(path, []byte(strings.Replace(read(t, unit), "ExecStart=cairn", "ExecStart="+binary, 1)), 0o644))
	// A misspelt setting is only a warning to it.
	if output := run(t, nil, "systemd-analyze", "verify", path); strings.Contains(output, filepath.Base(unit)) {
		t.Error(output)
	}
}

func TestDeploymentsUseOnlyFlagsThatExist(t *testing.T) {
	binary, err := cluster.Build()
	must(t, err)
	help := run(t, nil, binary, "serve", "--help")
	flags := find(t, ` --([a-z-]+)`, unit, manifest)
	for _, variable := range find(t, `CAIRN_(\w+)=`, "../../deploy/systemd/cairn.env", "../../deploy/Dockerfile") {
		flags = append(flags, strings.ReplaceAll(strings.ToLower(variable), "_", "-"))
	}
	for _, flag := range flags {
		if !strings.Contains(help, "  --"+flag+" ") {
			t.Errorf("cairn serve has no --%s", flag)
		}
	}
}
