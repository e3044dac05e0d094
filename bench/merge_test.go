package main

import (
	"errors"
	"net"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/trace"
)

func TestAMergedP99IsThatOfAllTheWrites(t *testing.T) {
	generator := func(began int64, slow int) *trace.File {
		second := &trace.Second{Unix: 105}
		for i := range 1000 {
			took := 5 * time.Millisecond
			if i < slow {
				took = time.Second
			}
			second.LastWatcher.Add(took)
		}
		return &trace.File{Seconds: []*trace.Second{second}, Spells: []trace.Spell{
			{Name: "step", From: time.Unix(began, 0), To: time.Unix(began+10, 0)},
			{Name: "step", From: time.Unix(began+10, 0), To: time.Unix(began+20, 0)},
		}}
	}
	for slow, want := range map[int]float64{20: 5, 21: 1000} {
		m := merge{generators: []*trace.File{generator(100, slow), generator(101, 0)}}
		spells := m.spells()
		if ends := []int64{spells[0].To.Unix(), spells[len(spells)-1].To.Unix()}; len(spells) != 2 || !slices.Equal(ends, []int64{111, 121}) {
			t.Fatalf("the spells are %v", spells)
		}
		all, _ := m.between(100, 110, nil)
		if p99 := all.LastWatcher.Milliseconds(0.99); p99 < want || p99 > want*1.02 {
			t.Errorf("with %d slow writes in 2,000 the p99 is %.2f ms, want %.0f", slow, p99, want)
		}
	}
}

func TestTheSecondsInWhichAProbeStalledCanBeLeftOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	stalls := make(chan trace.Spell, 1000)
	go probe(t.Context(), listener.Addr().String(), func(s trace.Spell) { stalls <- s })
	conn, err := listener.Accept()
	if err = errors.Join(err, listener.Close()); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	b := []byte{0}
	_, _ = conn.Read(b)
	time.Sleep(probeStall)
	_, _ = conn.Write(b)
	stall := <-stalls

	calm, stalled := &trace.Second{Unix: stall.From.Unix() - 1}, &trace.Second{Unix: stall.From.Unix()}
	calm.LastWatcher.Add(time.Millisecond)
	stalled.LastWatcher.Add(time.Second)
	m := merge{generators: []*trace.File{{Seconds: []*trace.Second{calm, stalled}}}, machines: []*trace.File{{Spells: []trace.Spell{stall}}}}
	except := m.stalls(trace.Spell{From: stall.From.Add(-time.Minute), To: stall.To.Add(time.Minute)})
	if all, _ := m.between(calm.Unix, stalled.Unix, except); !reflect.DeepEqual(all.LastWatcher, calm.LastWatcher) {
		t.Errorf("without %v there are %v", except, all.LastWatcher)
	}
}

func TestAMachinesBytesAreCountedByRole(t *testing.T) {
	var samples []*trace.Sample
	for i, sent := range []float64{0, 10, 20, 120, 220, 230} {
		samples = append(samples, &trace.Sample{At: time.Unix(int64(i), 0), Values: map[string]float64{"sent_bytes": sent}})
	}
	samples[3].Values["etcd_server_is_leader"], samples[4].Values["etcd_server_is_leader"] = 1, 1
	for leads, want := range map[float64]float64{0: 10, 1: 100} {
		if rises, _, seconds := sumSamples(samples, trace.Spell{To: time.Unix(9, 0)}, leads); rises["sent_bytes"]/seconds != want {
			t.Errorf("leading %v, it sent %v bytes in %v s, want %v a second", leads, rises["sent_bytes"], seconds, want)
		}
	}
}
