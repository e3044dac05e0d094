// Command wholeapi checks, on real processes that fail under load, the calls and tools that test/promises leaves out: nested
// transactions, sorts, the gateway, elections, passwords, snapshots, and restores of a past moment.
//
//	go run ./test/faults/cmd/wholeapi -dir out -seed 1 -for 3m
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/cluster"
)

// An heir is a cluster that a tool is to make, with the keys of a revision from least to most.
type heir struct {
	rule        string
	command     []string // but for the new bucket
	least, most int64
}

type run struct {
	*cluster.Cluster
	binary, dir      string
	addresses        []string // the nodes', and then the proxy's
	conns            []*grpc.ClientConn
	root, other      string // tokens
	confirmed, lease atomic.Int64

	password string   // of the user whose password changes
	tokens   []string // all that this user was given
	heirs    []heir
	faults   []string
	damaged  []string // objects
	marks    map[string][]int64

	mu            sync.Mutex // guards the rest
	checks        []func(*model)
	tried, broken map[string]int
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

func as(ctx context.Context, token string) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	md = metadata.Join(md)
	if md.Delete("token"); token != "" {
		md.Set("token", token)
	}
	return metadata.NewOutgoingContext(ctx, md)
}

func dial(address string) *grpc.ClientConn {
	soon := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}
	return must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: soon, MinConnectTimeout: 5 * time.Second})))
}

func (r *run) any(rng *rand.Rand) *grpc.ClientConn { return r.conns[rng.IntN(len(r.conns))] }
func (r *run) proxy() *grpc.ClientConn             { return r.conns[len(r.conns)-1] }

func (r *run) confirm(revision int64) {
	for was := r.confirmed.Load(); was < revision && !r.confirmed.CompareAndSwap(was, revision); was = r.confirmed.Load() {
	}
}

// probe returns the revision of a new write.
func (r *run) probe(ctx context.Context) int64 {
	return must(pb.NewKVClient(r.proxy()).Put(context.WithoutCancel(ctx), &pb.PutRequest{Key: []byte("probe")})).Header.Revision
}

func (r *run) demand(rule string, held bool, details ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tried[rule]++; !held {
		if r.broken[rule]++; r.broken[rule] <= 3 {
			log.Printf("BROKEN %s: %.600s", rule, fmt.Sprintln(details...))
		}
	}
}

// later makes a check once the history is known.
func (r *run) later(rule string, check func(*model) error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checks = append(r.checks, func(m *model) { err := check(m); r.demand(rule, err == nil, err) })
}

func (r *run) addUsers(ctx context.Context, rng *rand.Rand) {
	auth := pb.NewAuthClient(r.proxy())
	all := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte{0}, RangeEnd: []byte{0}}
	for _, name := range []string{"root", "other", "fickle"} {
		must(auth.UserAdd(ctx, &pb.AuthUserAddRequest{Name: name, Password: secret}))
		must(auth.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: name}))
		must(auth.RoleGrantPermission(ctx, &pb.AuthRoleGrantPermissionRequest{Name: name, Perm: all}))
		must(auth.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: name, Role: name}))
	}
	must(auth.AuthEnable(ctx, &pb.AuthEnableRequest{}))
	r.root, r.other = must(r.signIn(ctx, rng, "root", secret)), must(r.signIn(ctx, rng, "other", secret))
}

// strike injects one fault, heals it, and waits for all nodes.
func (r *run) strike(ctx context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	leader := must(r.Leader(ctx))
	victim := []*cluster.Node{leader, leader, r.Others(leader)[rng.IntN(2)]}[rng.IntN(3)]
	fault := r.faults[rng.IntN(len(r.faults))]
	log.Print(fault, " ", victim, ", leader ", leader)
	switch fault {
	case "kill":
		victim.Kill()
	case "wipe":
		victim.Kill()
		must(0, victim.WipeDisk())
	case "rot-snapshot":
		if snapshots := must(r.Head(ctx)).Snapshots; len(snapshots) > 0 {
			name := objname.Snapshot(snapshots[len(snapshots)-1]) + []string{"meta", "000000"}[rng.IntN(2)]
			if b, err := os.ReadFile(r.ObjectPath(name)); err == nil && !slices.Contains(r.damaged, name) {
				b[len(b)/2] ^= 1
				must(0, os.WriteFile(r.ObjectPath(name), b, 0o600))
				r.damaged = append(r.damaged, name)
			}
		}
		victim.Kill()
		must(0, victim.WipeDisk())
	case "full-disk":
		must(0, victim.SetDiskFull(true))
		time.Sleep(3 * time.Second)
		must(0, victim.SetDiskFull(false))
	case "pause":
		victim.Pause()
	case "cut":
		r.Isolate(victim)
	case "stop":
		must(0, victim.Stop(ctx))
	case "kill-all":
		for _, n := range r.Nodes() {
			n.Kill()
		}
	case "move":
		members := must(pb.NewClusterClient(r.proxy()).MemberList(ctx, &pb.MemberListRequest{})).Members
		r.demand("the member list leads to the proxy", len(members) > 0 && strings.HasSuffix(members[0].ClientURLs[0], r.addresses[3]), members)
		if to, err := pb.NewMaintenanceClient(r.conns[rng.IntN(3)]).Status(ctx, &pb.StatusRequest{}); err == nil {
			_, err = pb.NewMaintenanceClient(r.conns[slices.Index(r.Nodes(), leader)]).MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: to.Header.MemberId})
			log.Print("moved: ", err)
		}
	}
	time.Sleep(time.Duration(rng.IntN(3000)) * time.Millisecond)
	r.Heal()
	for _, n := range r.Nodes() {
		if n.Paused() {
			n.Resume()
		} else if !n.Running() {
			must(0, n.Start())
		}
	}
	must(0, r.AwaitReady(ctx))
	time.Sleep(time.Second)
}

// watch builds the model from one watch through the proxy, up to a put of the key "end".
func (r *run) watch(ctx context.Context) *model {
	m := &model{versions: map[string][]*mvccpb.KeyValue{}, events: map[int64][]*mvccpb.Event{}, last: 1}
	stream := must(pb.NewWatchClient(r.proxy()).Watch(ctx))
	must(0, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: 1}}}))
	for m.versions["end"] == nil {
		for _, e := range must(stream.Recv()).Events {
			r.demand("the watch has no gap", e.Kv.ModRevision == m.last || e.Kv.ModRevision == m.last+1, e.Kv.ModRevision, m.last)
			if m.add(e); string(e.Kv.Key) == "mark" {
				r.marks[string(e.Kv.Value)] = append(r.marks[string(e.Kv.Value)], m.last)
			}
		}
	}
	return m
}

// inherit runs a tool, the first time with a kill at some moment, and compares the new cluster with the model.
func (r *run) inherit(ctx context.Context, rng *rand.Rand, m *model, h heir) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	to := fmt.Sprintf("s3://cairn/heir%d?endpoint=%s", rng.Uint64(), r.EmulatorURL())
	short, stop := context.WithTimeout(ctx, time.Duration(rng.IntN(600))*time.Millisecond)
	defer stop()
	if exec.CommandContext(short, r.binary, append(h.command, to)...).Run() != nil {
		out, err := exec.CommandContext(ctx, r.binary, append(h.command, to)...).CombinedOutput()
		log.Printf("%s was killed, and run again: %v %.150q", h.rule, err, out)
	}
	n := must(r.AddNode("--bucket", to, "--replicas", "1"))
	defer n.WipeDisk()
	defer n.Kill()
	must(0, n.AwaitReady(ctx))
	conn := dial(n.ClientAddress)
	defer conn.Close()
	token := must(pb.NewAuthClient(conn).Authenticate(as(ctx, ""), &pb.AuthenticateRequest{Name: "root", Password: secret})).Token
	got, newest := state{}, int64(0)
	for _, kv := range must(pb.NewKVClient(conn).Range(as(ctx, token), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})).Kvs {
		got[string(kv.Key)], newest = kv, max(newest, kv.ModRevision)
	}
	found := false
	for at := max(newest, h.least); at <= h.most && !found; at++ {
		found = maps.EqualFunc(got, m.at(at), same)
	}
	r.demand(h.rule, found, h, newest)
}

// search looks for secrets in all files under a directory.
func (r *run) search(rule, dir string, secrets ...string) {
	must(0, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			b := must(os.ReadFile(path))
			r.demand(rule, !slices.ContainsFunc(secrets, func(s string) bool { return bytes.Contains(b, []byte(s)) }), path)
		}
		return err
	}))
}

func (r *run) load(ctx context.Context, seed uint64, lasts time.Duration) {
	rng := rand.New(rand.NewPCG(seed, 1))
	loading, stop := context.WithTimeout(ctx, lasts)
	defer stop()
	var clients sync.WaitGroup
	start := func(count int, pause time.Duration, step func(context.Context, *rand.Rand)) {
		for range count {
			rng := rand.New(rand.NewPCG(seed, rng.Uint64()))
			clients.Go(func() {
				for ; loading.Err() == nil; time.Sleep(pause) {
					ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
					step(ctx, rng)
					cancel()
				}
			})
		}
	}
	start(16, 30*time.Millisecond, r.transact)
	start(8, 30*time.Millisecond, r.read)
	start(3, 0, r.campaign)
	start(1, 30*time.Millisecond, r.turnLease)
	start(1, 100*time.Millisecond, r.hash)
	start(1, 300*time.Millisecond, r.changePassword)
	start(2, 50*time.Millisecond, r.shareID)
	start(1, lasts/8, r.save)
	observing, cancel := context.WithCancel(ctx)
	time.AfterFunc(lasts, cancel)
	clients.Go(func() { r.observe(observing) })
	var restores []heir
	for source := []string{"restore", "--bucket", r.BucketURL()}; loading.Err() == nil; {
		r.strike(ctx, rng)
		least, now, at := r.confirmed.Load(), time.Now().UTC().Format(time.RFC3339Nano), r.confirmed.Load()-rng.Int64N(r.confirmed.Load()/4+1)
		time.Sleep(5 * time.Millisecond)
		restores = append(restores, heir{"restore --time", slices.Concat(source, []string{"--time", now, "--to"}), least, r.probe(ctx) - 1},
			heir{"restore --revision", slices.Concat(source, []string{"--revision", fmt.Sprint(at), "--to"}), at, at})
	}
	clients.Wait()
	for _, i := range rng.Perm(len(restores))[:min(8, len(restores))] {
		r.heirs = append(r.heirs, restores[i])
	}
}

func main() {
	r := &run{password: secret, marks: map[string][]int64{}, tried: map[string]int{}, broken: map[string]int{}}
	flag.StringVar(&r.binary, "bin", "", "the cairn command (default: build it)")
	flag.StringVar(&r.dir, "dir", "", "a new directory for the bucket, the disks and the logs")
	seed, lasts := flag.Uint64("seed", 1, "seed of the random choices"), flag.Duration("for", 3*time.Minute, "how long the load lasts")
	flags := flag.String("node-flags", "", "more flags for every node")
	faults := flag.String("faults", "kill,wipe,pause,cut,stop,kill-all,move,full-disk", "those to choose from; rot-snapshot needs a small --snapshot-bytes")
	if flag.Parse(); r.dir == "" {
		log.Fatal("-dir is required")
	}
	r.faults = strings.Split(*faults, ",")
	if r.binary == "" {
		r.binary = must(cluster.Build())
	}
	must(0, os.Mkdir(r.dir, 0o700))
	ctx, cancel := context.WithTimeout(context.Background(), *lasts+10*time.Minute)
	defer cancel()
	rng := rand.New(rand.NewPCG(*seed, 0))
	r.Cluster = must(cluster.Start(ctx, cluster.Config{Nodes: 3, Proxies: true, Binary: r.binary, Dir: r.dir, Flags: strings.Fields(*flags)}))
	r.addresses = append(r.Endpoints(), must(r.AddClientProxy(ctx, r.Endpoints())).ClientAddress)
	for _, address := range r.addresses {
		r.conns = append(r.conns, dial(address))
	}
	r.addUsers(ctx, rng)
	ctx = as(ctx, r.root)
	r.confirm(r.probe(ctx))
	watched := make(chan *model)
	go func() { watched <- r.watch(ctx) }()
	r.load(ctx, *seed, *lasts)
	must(pb.NewKVClient(r.proxy()).Put(ctx, &pb.PutRequest{Key: []byte("end")}))
	m := <-watched
	r.demand("a token ends with its password", m.versions["stolen"] == nil, "a write landed")
	for _, n := range r.Nodes() {
		r.demand("no secret in a metric", !bytes.Contains(must(n.Get(ctx, "/metrics")), []byte(secret)))
		must(0, n.Stop(ctx))
	}
	for _, tool := range []string{"status", "verify", "inspect head", "inspect objects", "inspect key end"} {
		out, err := exec.CommandContext(ctx, r.binary, append(strings.Fields(tool), "--bucket", r.BucketURL())...).CombinedOutput()
		named := slices.ContainsFunc(r.damaged, func(name string) bool { return bytes.Contains(out, []byte(name)) })
		r.demand("the tools work with all nodes down", err == nil || tool == "verify" && named, tool, string(out))
	}
	for _, check := range r.checks {
		check(m)
	}
	for _, h := range r.heirs {
		r.inherit(ctx, rng, m, h)
	}
	err := r.Close()
	r.demand("no crash", err == nil, err)
	r.search("no secret in a log", r.LogDir(), append(r.tokens, secret, r.root, "$2a$")...)
	r.search("no token or password in any file", r.dir, r.root, r.other, r.password)
	for _, rule := range slices.Sorted(maps.Keys(r.tried)) {
		fmt.Printf("%7d tried %5d broken  %s\n", r.tried[rule], r.broken[rule], rule)
	}
	if fmt.Println(m.last, "revisions,", len(r.damaged), "objects damaged"); len(r.broken) > 0 {
		os.Exit(1)
	}
}
