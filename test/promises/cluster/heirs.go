package cluster

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"time"

	h "promises/history"
)

// bequeath copies the bucket under load. When the run is over, each tool in turn makes a cluster of a fresh
// copy of that copy or, for import, of the last such cluster's snapshot.
func (t *turn) bequeath(tools ...string) {
	estate, when := fmt.Sprint("estate", len(t.afterwards)), h.Now()
	t.must(t.bucket.snapshot(t.disk("bucket"), t.disk(estate)))
	t.afterwards = append(t.afterwards, func() error {
		formers, snapshot := []*h.Heir{t.rec.Original()}, t.disk(estate+".db")
		for i, tool := range tools {
			name, save := fmt.Sprint(estate, "-", i, "-", tool), ""
			if i+1 < len(tools) && tools[i+1] == "import" {
				save = snapshot
			}
			log.Print("making ", name)
			if out, err := exec.Command("cp", "-a", t.disk(estate), t.disk(name)).CombinedOutput(); err != nil {
				return fmt.Errorf("cp: %w: %s", err, out)
			}
			bucket, err := t.startBucket(t.ctx, t.Profile.Nodes, name)
			if err != nil {
				return err
			}
			heir := &h.Heir{T: when, Name: name}
			command := t.Profile.Tools[tool]
			if tool == "recover" {
				// No node runs on this copy.
				for node := range t.Profile.Nodes {
					command.Command = slices.Concat(command.Command, []string{"--assume-stopped", "--give-up", t.name(node)})
				}
			}
			err = t.inherit(command, name, snapshot, func(ctx context.Context) error {
				return t.rec.VisitHeir(ctx, t.addr(t.Profile.Nodes, portClient), heir, formers, save)
			})
			if kill(bucket); t.ctx.Err() != nil {
				return nil
			} else if err != nil {
				heir.Err = err.Error()
			}
			if t.out.Write(h.Record{Heir: heir}); err != nil {
				break
			}
			formers = append(formers, heir)
		}
		return nil
	})
}

// inherit runs a tool, and visits a lone node of the cluster that it has made.
func (r *runner) inherit(tool Tool, name, snapshot string, visit func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Minute)
	defer cancel()
	data := r.disk(name + "-node")
	command := func(template []string) []string {
		return r.fill(r.command(template, r.Profile.Nodes, data), "{prefix}", tool.Prefix, "{snapshot}", snapshot)
	}
	run := func(template []string) error {
		if argv := command(template); len(argv) > 0 {
			if out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
		}
		return nil
	}
	// A copy with a sound head is adopted before its recovery, and one with a lost head can be only afterwards.
	adopted := run(r.Profile.Adopt) == nil
	err := run(tool.Command)
	if err == nil && !adopted {
		err = run(r.Profile.Adopt)
	}
	if err != nil {
		return err
	}
	if err := os.Mkdir(data, 0o700); err != nil {
		return err
	}
	node, err := spawn(command(r.Profile.Heir), r.log(name+"-node"), func(error) { cancel() })
	if err != nil {
		return err
	}
	defer kill(node)
	return visit(ctx)
}
