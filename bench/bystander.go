package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// A bystander's keys and writes are these shares of the fleet's. That is enough for a p99, and adds little to the load.
const (
	bystanderScale = 0.01
	bystanderRate  = 0.1
)

// A bystander is a process that writes, reads and watches keys of its own. It sees
// the servers as a client does that shares nothing with the generator.
type bystander struct {
	cmd    *exec.Cmd
	input  io.WriteCloser
	output *bufio.Reader
}

// A period is on the machine's clock, which the two processes share.
type period struct {
	From   time.Time
	Length time.Duration
}

// startBystander returns once its load has begun.
func (s *storm) startBystander(ctx context.Context) (*bystander, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := append(s.servers.BystanderLauncher(), self, "bystander", "--endpoints", strings.Join(s.servers.Endpoints, ","),
		"--prefix", "/bystander"+s.prefix, "--scale", fmt.Sprint(s.scale*bystanderScale), "--rate", fmt.Sprint(s.rate*bystanderRate))
	b := &bystander{cmd: exec.CommandContext(ctx, command[0], command[1:]...)}
	b.cmd.Stderr = os.Stderr
	if b.input, err = b.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := b.cmd.StdoutPipe()
	if err == nil {
		err = b.cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	b.output = bufio.NewReader(output)
	if _, err := b.output.ReadString('\n'); err != nil {
		return nil, errors.Join(err, b.stop())
	}
	return b, nil
}

// report ends the bystander's load, and returns its figures for each period.
func (b *bystander) report(periods ...period) (seen []*stretch, err error) {
	if err = json.NewEncoder(b.input).Encode(periods); err == nil {
		err = json.NewDecoder(b.output).Decode(&seen)
	}
	return seen, err
}

// stop fails if the bystander had a wrong answer.
func (b *bystander) stop() error {
	if err := errors.Join(b.input.Close(), b.cmd.Wait()); err != nil {
		return fmt.Errorf("the bystander: %w", err)
	}
	return nil
}

func bystanderCommand() *cobra.Command {
	var (
		o         options
		endpoints []string
	)
	cmd := o.command("bystander", "Print a line, play a load until periods come on standard input, and print their figures", func(ctx context.Context) error {
		log.SetOutput(io.Discard)
		return o.withGenerator(ctx, endpoints, func(g *load.Generator, _ time.Duration) error { return standBy(g, o.rate) })
	})
	cmd.Hidden = true
	cmd.Flags().StringSliceVar(&endpoints, "endpoints", nil, "the servers")
	return cmd
}

func standBy(g *load.Generator, rate float64) error {
	// There is a watcher of everything on each server.
	watches := make([]workload.Watch, len(g.Endpoints))
	for i := range watches {
		watches[i].Span = g.Fleet.All()
	}
	if err := g.Watch(watches, len(watches)); err != nil {
		return err
	}
	fmt.Println("writing")
	var periods []period
	record, err := g.Run(rate, func(context.Context) error { return json.NewDecoder(os.Stdin).Decode(&periods) })
	if err != nil {
		return err
	}
	var seen []*stretch
	for _, p := range periods {
		from := g.Now() - time.Since(p.From)
		seen = append(seen, newStretch(record, from, from+p.Length))
	}
	return json.NewEncoder(os.Stdout).Encode(seen)
}
