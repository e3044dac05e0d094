package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
)

// joinAlone returns a member that is not running yet.
func joinAlone(t *testing.T) *member {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &deps{
		Config: Config{Name: "only", DataDir: t.TempDir(), PeerListen: "127.0.0.1:0", Protocol: protocol.DefaultConfig()},
		logger: slog.New(slog.DiscardHandler), bucket: memory.New(time.Now),
		admin: admin.Start(listener, admin.Config{}), clientAddr: listener.Addr(),
	}
	t.Cleanup(p.admin.Close)
	initCluster(t, p)
	m, err := p.join(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return m.(*member)
}

// The keeper may be compacting as its member stops, and the member waits for it.
func TestACallThatOutlivesItsMemberEnds(t *testing.T) {
	m := joinAlone(t)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	m.run(stopped)
	if _, err := m.Submit(stopped, store.Proposal{Command: store.Command{Kind: store.KindCompact}}); !errors.Is(err, store.ErrUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestACallEndsAfterItsDeadlineThoughNoStepDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &member{stepping: true}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := m.await(ctx, replica.NewWrite(store.Proposal{})); !errors.Is(err, store.ErrUnknown) {
			t.Errorf("got %v", err)
		}
	})
}

// It may have waited ten seconds for its port.
func TestAStopIsNotCleanIfTheNodeCouldNotEvenReadItsLog(t *testing.T) {
	m := joinAlone(t) // which has locked the directory
	defer m.log.Close()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if _, err := m.join(stopped); !errors.Is(err, errNotLeft) {
		t.Errorf("got %v", err)
	}
}

func TestEveryHealthCheckFailsWhileNoStepEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	var ports [2]net.Listener
	for i := range ports {
		var err error
		if ports[i], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
	}
	p := &deps{
		Config: Config{Name: "only", DataDir: t.TempDir(), PeerListen: "127.0.0.1:0", Protocol: protocol.DefaultConfig()},
		logger: slog.New(slog.DiscardHandler), bucket: memory.New(time.Now),
		admin: admin.Start(ports[0], admin.Config{}), clientAddr: ports[1].Addr(),
	}
	defer p.admin.Close()
	p.splitMemory()
	p.API.Logger = p.logger
	initCluster(t, p)
	r, err := p.join(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() { _ = p.serve(ctx, r, ports[1]) })
	conn, err := grpc.NewClient(ports[1].Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	checks := map[string]func() (healthy, answered bool){"gRPC": func() (bool, bool) {
		answer, err := healthpb.NewHealthClient(conn).Check(ctx, new(healthpb.HealthCheckRequest))
		return answer.GetStatus() == healthpb.HealthCheckResponse_SERVING, err == nil
	}}
	for path, port := range map[string]net.Listener{"/livez": ports[0], "/readyz": ports[0], "/serving": ports[0], "/health?serializable=true": ports[1]} {
		checks[path] = func() (bool, bool) {
			answer, err := http.Get("http://" + port.Addr().String() + path)
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK, err == nil
		}
	}
	await := func(want bool) {
		t.Helper()
		for name, check := range checks {
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(tickInterval) {
				if healthy, answered := check(); answered && healthy == want {
					break
				}
				if time.Now().After(deadline) {
					t.Fatalf("%s never said healthy=%v", name, want)
				}
			}
		}
	}
	await(true)
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	watch, err := pb.NewWatchClient(conn).Watch(clientv3.WithRequireLeader(patient), grpc.WaitForReady(true))
	if err != nil {
		t.Fatal(err)
	}
	stuck, release := context.WithCancel(ctx)
	defer release()
	tasks.Go(func() { r.(*member).do(func() { <-stuck.Done() }) })
	await(false)
	if _, err := watch.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("a watch that requires a leader ended with %v", err)
	}
	release()
	await(true)
}

func TestANodeWhoseLogHangsSaysThatItsDiskHasFailed(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	m.Protocol.BucketTimeout = 0
	(*env)(m).WriteLog(protocol.LogWrite{}, func(error) {})
	if m.publishView(); !m.Status().DiskFailed {
		t.Error("it does not, while a write is overdue")
	}
	m.startLogWrite()
	(<-m.logWrites).done(nil)
	if m.publishView(); m.Status().DiskFailed {
		t.Error("it still does once the write has ended")
	}
}

func TestARequestLimitBeyondWhatANodeCanForwardIsRefused(t *testing.T) {
	c := Config{Name: "only", Bucket: "s3://b/p", DataDir: "d", Protocol: protocol.DefaultConfig()}
	if err := c.validate(); err != nil {
		t.Fatal(err)
	}
	if c.API.MaxRequestBytes = transport.FrameBytesMax; c.validate() == nil {
		t.Error("one such request would break the stream to the leader, again at each retry")
	}
}

func TestAMemberThatHasRestoredDoubtsItsValues(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	if m.history.Reset(store.Empty()); !m.history.ValueStats().Lacking {
		t.Error("it would be ready without having looked for them")
	}
}

func TestEtcdsDataDirectoryIsRefused(t *testing.T) {
	c := Config{Name: "only", Bucket: "s3://b/p", DataDir: t.TempDir(), Protocol: protocol.DefaultConfig()}
	if err := os.MkdirAll(filepath.Join(c.DataDir, "member", "snap"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := c.validate(); err == nil || !strings.Contains(err.Error(), "cairn import") {
		t.Errorf("it would serve an empty cluster in place of etcd's keys: %v", err)
	}
}

func TestTheBucketsOwnDirectoryIsRefusedAsTheDataDirectory(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(dir, link); err != nil {
		t.Fatal(err)
	}
	for dataDir, refused := range map[string]bool{dir + "/": true, link: true, dir + "/node": false, filepath.Dir(dir): false} {
		c := Config{Name: "only", Bucket: "file://" + dir, DataDir: dataDir, Protocol: protocol.DefaultConfig()}
		if err := c.validate(); refused != (err != nil && strings.Contains(err.Error(), "the bucket's own")) {
			t.Errorf("--data-dir %s with --bucket %s: %v", dataDir, c.Bucket, err)
		}
	}
}

func initCluster(t *testing.T, p *deps) {
	if _, err := bootstrap.Init(t.Context(), archive.New(p.bucket, archive.Options{}), p.Protocol.Bootstrap(1, 0)); err != nil {
		t.Fatal(err)
	}
}
