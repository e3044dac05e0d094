package main

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/trace"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

func sampleCommand() *cobra.Command {
	var metrics, device, listen string
	var probed []string
	cmd := &cobra.Command{
		Use:   "sample FILE",
		Short: "Trace this machine's processors, network and disk, and its node's metrics, each second until it is stopped",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			go echo(ctx, listener)
			w, err := trace.Create(args[0])
			if err != nil {
				return err
			}
			var probes sync.WaitGroup
			for _, address := range probed {
				probes.Go(func() { probe(ctx, address, func(s trace.Spell) { w.Write(trace.Line{Spell: &s}) }) })
			}
			for ; ctx.Err() == nil && err == nil; _ = wait.Sleep(ctx, time.Second) {
				s := &trace.Sample{At: time.Now()}
				if s.Values, err = system.MachineCounters(device); err == nil {
					addMetrics(ctx, metrics, s.Values)
					w.Write(trace.Line{Sample: s})
				}
			}
			cancel()
			probes.Wait()
			return errors.Join(err, w.Close())
		},
	}
	cmd.Flags().StringVar(&metrics, "metrics", "http://127.0.0.1:2381/metrics", "the node's metrics")
	cmd.Flags().StringVar(&device, "interface", "", "the network interface to count (default: all but loopback)")
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "address at which to answer other machines' probes")
	cmd.Flags().StringSliceVar(&probed, "probe", nil, "other machines' --listen, to trace when the network to them stalls")
	return cmd
}

// addMetrics leaves out the buckets of histograms. A node that is down has none.
func addMetrics(ctx context.Context, url string, values map[string]float64) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil && value != 0 && value-value == 0 && !strings.Contains(name, "_bucket{") { // JSON has no infinity
			values[name] = value
		}
	}
}
