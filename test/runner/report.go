package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const (
	slowestShown = 20
	// A failure's output is shown as it happens, up to linesShown. Its own words are shown again at the end, which may be
	// all that is kept of a run, up to linesRepeated.
	linesShown    = 1000
	linesRepeated = 200
	columnsShown  = 4000
)

var errFailed = errors.New("a test failed")

// A report gathers the jobs that have ended.
type report struct {
	expectedSkips []*regexp.Regexp

	mu       sync.Mutex // guards what follows, and keeps each failure's lines together
	jobs     []*job
	failures []string
}

func newReport(skipsFile string) (*report, error) {
	text, err := os.ReadFile(skipsFile)
	if err != nil {
		return nil, err
	}
	r := new(report)
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			reason, err := regexp.Compile("(?s)" + line)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", skipsFile, err)
			}
			r.expectedSkips = append(r.expectedSkips, reason)
		}
	}
	return r, nil
}

// add takes a job that has ended. A skip that is not expected becomes a failure.
func (r *report) add(j *job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jobs = append(r.jobs, j)
	var failed string
	for i := range j.verdicts {
		v := &j.verdicts[i]
		skip := fmt.Sprintf("%s %s %s: %s", j.stage, j.pkg, v.test, v.output)
		if v.action == "skip" && !slices.ContainsFunc(r.expectedSkips, func(e *regexp.Regexp) bool { return e.MatchString(skip) }) {
			v.action, v.output = "fail", fmt.Sprintf("it was skipped, for a reason that %s does not expect:\n%s", skipsFile, v.output)
		}
		if v.action == "fail" {
			failed += fmt.Sprintf("FAIL %s %s\n%s", j.pkg, v.test, excerpt(notOwnWords.ReplaceAllString(v.output, ""), linesRepeated))
			say("FAIL %s %s %s\n%s", j.stage, j.pkg, v.test, excerpt(v.output, linesShown))
		}
	}
	if failed == "" {
		return
	}
	kept, err := r.keep(j)
	if err != nil {
		kept = fmt.Sprintf("%s, which could not be kept: %v", j.log(), err)
	}
	r.failures = append(r.failures, fmt.Sprintf("%s     log:    %s\n     repeat: .ci/run -run '^%s %s$' %s\n", failed, kept, j.pkg, j.name, j.stage))
}

// keep puts a job's log among the evidence, where the next run leaves it.
func (r *report) keep(j *job) (kept string, err error) {
	kept = filepath.Join(evidenceDir, j.stage, j.pkg, j.name+".log")
	if err := os.MkdirAll(filepath.Dir(kept), 0o755); err != nil {
		return "", err
	}
	return kept, os.Link(j.log(), kept)
}

// notOwnWords matches the lines that a test quotes from a log, and those of packages that have passed.
var notOwnWords = regexp.MustCompile(`(?m)^( *\S+ \S+\.log ends:| *` + regexp.QuoteMeta(clustertest.Quote) + `.*|(ok|\?) +\t.*)\n`)

// excerpt returns an output, without its middle if it has over so many lines.
func excerpt(output string, most int) (text string) {
	lines := slices.Collect(strings.Lines(output))
	if over := len(lines) - most; over > 0 {
		lines = slices.Replace(lines, most/2, most/2+over, fmt.Sprintf("[%d lines are only in the log]", over))
	}
	for _, line := range lines {
		text += fmt.Sprintf("%.*s\n", columnsShown, strings.TrimSuffix(line, "\n"))
	}
	return text
}

// A tally counts verdicts by their action.
type tally map[string]int

func (t tally) String() string {
	return fmt.Sprintf("%d passed, %d failed, %d skipped", t["pass"], t["fail"], t["skip"])
}

// conclude prints the summary, and writes the lists of times and of results. The latter's order suits diff.
func (r *report) conclude() error {
	if len(r.jobs) == 0 {
		return errors.New("no test matches")
	}
	slices.SortFunc(r.jobs, func(a, b *job) int { return cmp.Compare(b.took.seconds, a.took.seconds) })
	stages := map[string][]*job{}
	for _, j := range r.jobs {
		stages[j.stage] = append(stages[j.stage], j)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nstage\tfrom s\tto s\tlongest job, s\tcore-seconds\ttests and subtests")
	var results []string
	total := tally{}
	for _, stage := range slices.Sorted(maps.Keys(stages)) {
		longest := stages[stage][0]
		from, to, coreSeconds, counts := longest.start, longest.end, 0.0, tally{}
		for _, j := range stages[stage] {
			from, to, coreSeconds = min(from, j.start), max(to, j.end), coreSeconds+j.took.coreSeconds
			for _, v := range j.verdicts {
				counts[v.action]++
				total[v.action]++
				results = append(results, fmt.Sprintln(j.stage, j.pkg, v.test, v.action))
			}
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%v\n", stage, from.Seconds(), to.Seconds(), longest.took.seconds, coreSeconds, counts)
	}
	times := []string{"from s\tto s\tseconds\tcore-seconds\tthe slowest jobs\n"}
	for _, j := range r.jobs {
		times = append(times, fmt.Sprintf("%.0f\t%.0f\t%.1f\t%.1f\t%v\n", j.start.Seconds(), j.end.Seconds(), j.took.seconds, j.took.coreSeconds, j))
	}
	fmt.Fprint(table, "\n", strings.Join(times[:min(len(times), 1+slowestShown)], ""))
	slices.Sort(results)
	if err := errors.Join(table.Flush(), writeLines(workDir+"/results", results), writeLines(workDir+"/times", times)); err != nil {
		return err
	}
	say("%s has the logs, every verdict and every job's time", workDir)
	fmt.Printf("\n%s", strings.Join(r.failures, ""))
	fmt.Println(total)
	if total["fail"] > 0 {
		return errFailed
	}
	return nil
}

func writeLines(file string, lines []string) error {
	return os.WriteFile(file, []byte(strings.Join(lines, "")), 0o644)
}
