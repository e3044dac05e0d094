package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/plot"
)

func plotCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "plot RESULTS.json...",
		Short: "Draw SVG charts from the results of load, compare and storm",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, paths []string) error { return draw(paths, dir) },
	}
	cmd.Flags().StringVar(&dir, "out", ".", "directory for the charts")
	return cmd
}

func draw(paths []string, dir string) error {
	const p99 = "p99 to the last watcher, ms"
	steady := &plot.Chart{Title: "Under constant load", XLabel: "seconds", YLabel: p99}
	kill := &plot.Chart{Title: "Through the leader's death", XLabel: "seconds from kill -9", YLabel: p99}
	ramp := &plot.Chart{Title: "Latency against load", XLabel: "writes offered a second", YLabel: p99}
	storm := &plot.Chart{Title: "Writes and current watchers through the storm", XLabel: "seconds from the successor's first confirmation", YLabel: p99}
	for _, path := range paths {
		var r report
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(encoded, &r); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for _, run := range r.Runs {
			addLine(steady, run.System, overTime(run.Steady))
			addLine(kill, run.System, overTime(run.Kill))
			addLine(ramp, run.System, overLoad(run.Ramp))
		}
		if r.Storm != nil {
			addLine(storm, r.Storm.System, overTime(r.Storm.Storm))
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for name, chart := range map[string]*plot.Chart{"steady": steady, "failover": kill, "load": ramp, "storm": storm} {
		if path := filepath.Join(dir, name+".svg"); len(chart.Lines) > 0 {
			if err := os.WriteFile(path, chart.SVG(), 0o644); err != nil {
				return err
			}
			fmt.Println(path)
		}
	}
	return nil
}

func addLine(chart *plot.Chart, name string, points []plot.Point) {
	if points = slices.DeleteFunc(points, func(p plot.Point) bool { return p.Y <= 0 }); len(points) > 0 {
		slices.SortFunc(points, func(a, b plot.Point) int { return cmp.Compare(a.X, b.X) })
		chart.Lines = append(chart.Lines, plot.Line{Name: name, Points: points})
	}
}

func overTime(s *stretch) (points []plot.Point) {
	for _, moment := range orZero(s).Timeline {
		points = append(points, plot.Point{X: moment.Seconds, Y: moment.LastWatcher})
	}
	return points
}

func overLoad(steps []rampStep) (points []plot.Point) {
	for _, step := range steps {
		points = append(points, plot.Point{X: step.Offered, Y: step.LastWatcher.P99})
	}
	return points
}
