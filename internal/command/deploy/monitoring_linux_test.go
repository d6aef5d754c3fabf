package deploy_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

const shipped = "../../../docs/deploy"

var metricName = regexp.MustCompile(`\b(wick|lanternpost|process)_[a-z_]+`)

func readShipped(t *testing.T, name string) string {
	return string(must.Get(os.ReadFile(filepath.Join(shipped, name)))(t))
}

func needPromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Fatal("promtool is missing: `make tools` installs it")
	}
}

func TestAlerts(t *testing.T) {
	t.Parallel()
	needPromtool(t)
	shell(t, shipped, "promtool test rules alerts_test.yml && promtool check config prometheus.yml")
	tests := readShipped(t, "alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readShipped(t, "alerts.yml"), -1) {
		if !strings.Contains(tests, `"`+alert[1]+`"`) {
			t.Errorf("alerts_test.yml has no test of %s", alert[1])
		}
	}
}

// Prometheus must be able to parse each of the dashboard's queries.
func TestDashboard(t *testing.T) {
	t.Parallel()
	needPromtool(t)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Succeed(t, json.Unmarshal([]byte(readShipped(t, "dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: query_%d_%d, expr: %q}\n", i, j, target.Expr)
		}
	}
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "rules.yml"), []byte(rules), 0o644))
	shell(t, dir, "promtool check rules rules.yml")
}

func TestUnits(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("there is no systemd-analyze")
	}
	dir := t.TempDir()
	for _, instance := range []string{"wick@gateway.service", "lanternpost-desk.service", "lanternpost-backup.service", "lanternpost-backup.timer"} {
		name := strings.Replace(instance, "gateway", "", 1)
		// It also wants the program to be installed.
		unit := regexp.MustCompile(`ExecStart=\S+`).ReplaceAllString(readShipped(t, name), "ExecStart=true")
		must.Succeed(t, os.WriteFile(filepath.Join(dir, instance), []byte(unit), 0o644))
		if out := shell(t, dir, "systemd-analyze verify ./"+instance); strings.Contains(out, instance) {
			t.Errorf("%s: %s", name, out)
		}
	}
}

// checkMonitoring holds the alerts and the dashboard to the metrics of a healthy network, by host.
func checkMonitoring(t *testing.T, scrape func() map[string]string) {
	needPromtool(t)
	var all string
	for _, page := range scrape() {
		all += page
	}
	// This one appears only on a desk that sends reminders.
	all += string(must.Get(os.ReadFile("../../../lanternpost/desk/desk.go"))(t))
	for _, name := range metricName.FindAllString(readShipped(t, "alerts.yml")+readShipped(t, "dashboard.json"), -1) {
		if !regexp.MustCompile(`(?m)(^|Name: ")` + name + `\b`).MatchString(all) {
			t.Errorf("no node exports %s", name)
		}
	}
	// The alerts must be quiet for a newsroom and for the operator of each kind of node.
	// A network that has just started may still be sharing out its shards, so it is asked until it has settled.
	testnet.Eventually(t, "the alerts to be quiet", func() bool {
		pages := scrape()
		return quiet(t, pages, "desk") && quiet(t, pages, "relay") && quiet(t, pages, "gate") && quiet(t, pages, "auth1")
	})
}

// quiet runs the alerts over the metrics of the hosts whose names begin with own, held for two hours.
func quiet(t *testing.T, pages map[string]string, own string) bool {
	sample := regexp.MustCompile(`(?m)^((?:wick|lanternpost)_\w+)(?:\{(.*)\})? (\S+)$`)
	test := fmt.Sprintf("rule_files: [%s]\nevaluation_interval: 5m\ntests:\n- interval: 5m\n  promql_expr_test: [{eval_time: 2h, expr: ALERTS}]\n  input_series:\n",
		must.Get(filepath.Abs(filepath.Join(shipped, "alerts.yml")))(t))
	for host, page := range pages {
		if !strings.HasPrefix(host, own) {
			continue
		}
		for _, m := range sample.FindAllStringSubmatch(page, -1) {
			test += fmt.Sprintf("  - {series: '%s{instance=%q,%s}', values: '%s+0x24'}\n", m[1], host, m[2], m[3])
		}
	}
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "quiet.yml"), []byte(test), 0o644))
	out, err := exec.Command("promtool", "test", "rules", filepath.Join(dir, "quiet.yml")).CombinedOutput()
	if err != nil {
		t.Logf("%s", out)
	}
	return err == nil
}
