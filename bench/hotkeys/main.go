//go:build unix

// Hotkeys offers updates at a fixed rate, pauses some processes once, and times the drain.
// Each update is a compare-and-set on the last revision seen of its key, tried again at once if it loses.
// The wins of each key must form one chain, which ends at the revision that the store has.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

var (
	endpoints = flag.String("endpoints", "", "nodes or a proxy, with commas")
	pids      = flag.String("pids", "", "processes to pause, with commas")
	rate      = flag.Int("rate", 3000, "updates a second")
	hot       = flag.Int("hot", 100, "hot keys")
	size      = flag.Int("size", 7000, "bytes of a value")
	each      = flag.Float64("each", 15, "updates a second on each hot key")
	before    = flag.Duration("before", 4*time.Second, "time before the pause")
	pause     = flag.Duration("pause", 3*time.Second, "length of the pause")
	after     = flag.Duration("after", 20*time.Second, "longest wait for the drain")
	pairs     = flag.Int("pairs", 0, "instead, time so many races of two writers")
	verbose   = flag.Bool("v", false, "print the progress")
)

const coldKeys = 20000

type win struct{ base, revision int64 }

func main() {
	flag.Parse()
	debug.SetGCPercent(300)
	var nodes []pb.KVClient
	for _, e := range strings.Split(*endpoints, ",") {
		c, err := grpc.NewClient(e, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			panic(err)
		}
		nodes = append(nodes, pb.NewKVClient(c))
	}
	noise := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	seen, wins := make([]atomic.Int64, *hot+coldKeys), make([][]win, *hot+coldKeys)
	var won, lost, failed, waiting, dropped atomic.Int64
	var mu sync.Mutex
	var since time.Time // attempts that began later are timed
	var cold, firsts, losses []time.Duration
	name := func(k int) []byte { return fmt.Appendf(nil, "k/%06d", k) }
	update := func(node pb.KVClient, k int, base int64) {
		defer waiting.Add(-1)
		key, at := name(k), rand.IntN(len(noise)-*size)
		for ; ; base = seen[k].Load() {
			began := time.Now()
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			r, err := node.Txn(ctx, &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: base}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: noise[at : at+*size]}}}},
				Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
			})
			if cancel(); err != nil {
				if failed.Add(1)%1000 == 1 && *verbose {
					fmt.Fprintln(os.Stderr, err)
				}
				time.Sleep(100 * time.Millisecond)
				continue
			}
			list := &losses
			mu.Lock()
			if r.Succeeded {
				wins[k] = append(wins[k], win{base, r.Header.Revision})
				if list = &firsts; k >= *hot {
					list = &cold
				}
			}
			if began.After(since) {
				*list = append(*list, time.Since(began))
			}
			mu.Unlock()
			if r.Succeeded {
				raise(&seen[k], r.Header.Revision)
				won.Add(1)
				return
			}
			lost.Add(1)
			for _, kv := range r.Responses[0].GetResponseRange().Kvs {
				if kv.ModRevision == base {
					panic("lost though its compare held")
				}
				raise(&seen[k], kv.ModRevision)
			}
		}
	}
	if *pairs > 0 {
		var took []time.Duration
		for i := range *pairs {
			var both sync.WaitGroup
			k, began := i%10, time.Now()
			base := seen[k].Load()
			if *hot == 0 { // the control: as many round trips, and no loser
				for range 2 {
					update(nodes[rand.IntN(len(nodes))], k, seen[k].Load())
				}
			} else {
				for range 2 {
					both.Go(func() { update(nodes[rand.IntN(len(nodes))], k, base) })
				}
			}
			both.Wait()
			took = append(took, time.Since(began))
		}
		fmt.Printf("pair p50 %.2f p99 %.2f ms, lost %d\n", at(took, .5), at(took, .99), lost.Load())
		return
	}
	start := time.Now()
	var ended atomic.Bool
	go func() {
		for i := 0; !ended.Load(); i++ {
			time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
			k := *hot + rand.IntN(coldKeys)
			if rand.Float64()*float64(*rate) < float64(*hot)**each {
				k = rand.IntN(*hot)
			}
			if waiting.Load() >= 40000 {
				dropped.Add(1)
				continue
			}
			waiting.Add(1)
			go update(nodes[i%len(nodes)], k, seen[k].Load())
		}
	}()
	signal := func(s syscall.Signal) {
		for _, p := range strings.Split(*pids, ",") {
			if pid, _ := strconv.Atoi(p); pid > 1 {
				syscall.Kill(pid, s)
			}
		}
	}
	mark := func() {
		mu.Lock()
		since, cold, firsts, losses = time.Now(), nil, nil, nil
		mu.Unlock()
		won.Store(0)
		lost.Store(0)
	}
	time.Sleep(*before / 2)
	mark()
	time.Sleep(*before / 2)
	mu.Lock()
	fmt.Printf("calm %.1f/%.0f ms x%.2f w%d | ", at(cold, .5), at(cold, .99), 1+float64(lost.Load())/float64(won.Load()), waiting.Load())
	mu.Unlock()
	signal(syscall.SIGSTOP)
	time.Sleep(*pause)
	mark()
	signal(syscall.SIGCONT)
	// It has drained once under 50 ms of load waits, and stays so for half a second.
	var drained time.Time
	for i := 1; time.Since(since) < *after && (drained.IsZero() || time.Since(drained) < time.Second/2); i++ {
		if time.Sleep(20 * time.Millisecond); waiting.Load() > int64(*rate/20) {
			drained = time.Time{}
		} else if drained.IsZero() {
			drained = time.Now()
		}
		if *verbose && i%20 == 0 {
			fmt.Fprintf(os.Stderr, "%.1f won %d lost %d waiting %d failed %d\n", time.Since(since).Seconds(), won.Load(), lost.Load(), waiting.Load(), failed.Load())
		}
	}
	ended.Store(true)
	mu.Lock()
	if drained.IsZero() {
		fmt.Printf("NEVER (%d wait, %.0f/s)", waiting.Load(), float64(won.Load())/after.Seconds())
	} else {
		fmt.Printf("drain %.2f s", drained.Sub(since).Seconds())
	}
	fmt.Printf(" x%.2f err %d drop %d | cold %.0f/%.0f hotwin %.0f/%.0f loss max %.0f ms", 1+float64(lost.Load())/float64(won.Load()), failed.Load(), dropped.Load(),
		at(cold, .5), at(cold, .99), at(firsts, .5), at(firsts, .99), at(losses, 1))
	mu.Unlock()
	if time.Sleep(300 * time.Millisecond); waiting.Load() > 0 {
		fmt.Println(" | not audited")
		return
	}
	all, err := nodes[0].Range(context.Background(), &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), KeysOnly: true}, grpc.MaxCallRecvMsgSize(64<<20))
	if err != nil {
		panic(err)
	}
	stored, broken := map[string]int64{}, 0
	for _, kv := range all.Kvs {
		stored[string(kv.Key)] = kv.ModRevision
	}
	for k, chain := range wins {
		slices.SortFunc(chain, func(a, b win) int { return int(a.revision - b.revision) })
		last := int64(0)
		for _, w := range chain {
			if w.base != last {
				broken++
			}
			last = w.revision
		}
		if stored[string(name(k))] != last {
			broken++
		}
	}
	if fmt.Println(" | broken", broken); broken > 0 {
		os.Exit(1)
	}
}

func at(all []time.Duration, share float64) float64 {
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[int(share*float64(len(all)-1))].Seconds() * 1000
}

func raise(to *atomic.Int64, revision int64) {
	for old := to.Load(); old < revision && !to.CompareAndSwap(old, revision); old = to.Load() {
	}
}
