package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

// A cost is what a job takes.
type cost struct{ seconds, coreSeconds, mebibytes float64 }

func (c cost) cores() float64 { return c.coreSeconds / c.seconds }

// costs are known by "STAGE PACKAGE TEST". Only long tests have their own. The others, and new ones, go by their package's mean,
// for which the test's name is "*". Costs only order and pack the jobs, so a stale one hides no test.
type costs map[string]cost

// longSeconds is the least that a long test takes.
const longSeconds = 5

// unknownCost is for a new package.
var unknownCost = cost{seconds: 60, coreSeconds: 60, mebibytes: 1024}

const costsHeading = "# Stage, package, test, seconds, core-seconds and MiB, by which tests are ordered and packed. Each run leaves a fresh copy in bin/ci.\n"

func readCosts(file string) (costs, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	all := costs{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), costsHeading)) {
		var j job
		var c cost
		if _, err := fmt.Sscan(line, &j.stage, &j.pkg, &j.name, &c.seconds, &c.coreSeconds, &c.mebibytes); err != nil || c.seconds <= 0 {
			return nil, fmt.Errorf("%s: %q is not a test's cost", file, line)
		}
		all[j.String()] = c
	}
	return all, nil
}

func (all costs) write(file string) error {
	lines := []string{costsHeading}
	for _, key := range slices.Sorted(maps.Keys(all)) {
		c := all[key]
		lines = append(lines, fmt.Sprintf("%s %.2f %.2f %.0f\n", key, max(c.seconds, 0.01), c.coreSeconds, c.mebibytes))
	}
	return writeLines(file, lines)
}

func packageKey(j *job) string { return j.stage + " " + j.pkg + " *" }

// update replaces the costs of the packages that have run.
func (all costs) update(jobs []*job) costs {
	packages := map[string][]*job{}
	for _, j := range jobs {
		packages[packageKey(j)] = append(packages[packageKey(j)], j)
	}
	for key, jobs := range packages {
		maps.DeleteFunc(all, func(old string, _ cost) bool { return strings.HasPrefix(old, strings.TrimSuffix(key, "*")) })
		var mean cost
		for _, j := range jobs {
			if j.took.seconds >= longSeconds {
				all[j.String()] = j.took
			}
			n := float64(len(jobs))
			mean = cost{mean.seconds + j.took.seconds/n, mean.coreSeconds + j.took.coreSeconds/n, mean.mebibytes + j.took.mebibytes/n}
		}
		all[key] = mean
	}
	return all
}

// longestFirst returns the jobs of a pool that match a filter, in the order in which to start them.
func (all costs) longestFirst(jobs []*job, p *pool, filter *regexp.Regexp) (chosen []*job) {
	for _, j := range jobs {
		if j.pool == p.name && filter.MatchString(j.pkg+" "+j.name) {
			j.expected = cmp.Or(all[j.String()], all[packageKey(j)], unknownCost)
			chosen = append(chosen, j)
		}
	}
	slices.SortStableFunc(chosen, func(a, b *job) int { return cmp.Compare(b.expected.seconds, a.expected.seconds) })
	return chosen
}
