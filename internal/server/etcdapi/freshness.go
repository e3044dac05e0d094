package etcdapi

import (
	"net/http"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// One read may only just succeed before the next fails, so a client's data can be twice
// staleAfter old when it is told. That must stay under five seconds.
const (
	freshnessInterval = 500 * time.Millisecond
	staleAfter        = 2 * time.Second
)

// checkFreshness makes one linearizable read after another on behalf of all the clients that
// follow this node, and tells them when those start or cease to take too long. A node that
// lacks the bucket counts the same, since its replays and reads of the past would hang.
func (s *Server) checkFreshness() {
	for began := time.Now(); wait.Doze(s.running, freshnessInterval-time.Since(began)) == nil; {
		began = time.Now()
		if s.stale.Load() || s.HasSubscribers() {
			lacksBucket := s.options.LacksBucket != nil && s.options.LacksBucket()
			s.setStale(lacksBucket || s.syncWithin(s.running, staleAfter) != nil)
		}
	}
}

func (s *Server) stuck() bool { return s.options.Stuck != nil && s.options.Stuck() }

// checkBackend tells gRPC's health checks, the streams that require a leader, and the clients that
// follow this node, while it is stuck. The read of checkFreshness would not return in time to do so.
func (s *Server) checkBackend() {
	for before := false; s.options.Stuck != nil && wait.Doze(s.running, freshnessInterval) == nil; {
		status, stuck := healthpb.HealthCheckResponse_SERVING, s.stuck()
		if stuck && before { // a process that has just been resumed seems stuck once
			status = healthpb.HealthCheckResponse_NOT_SERVING
			s.setStale(true)
			close(*s.stalled.Swap(new(make(chan struct{}))))
		}
		s.health.SetServingStatus("", status)
		before = stuck
	}
}

func (s *Server) setStale(stale bool) {
	if s.stale.Swap(stale) != stale {
		s.WakeSubscribers()
	}
}

func (s *Server) view() (*extension.View, <-chan struct{}) {
	c := s.backend.Cluster()
	v := &extension.View{Cluster: c.ID, Self: c.Self, Leader: c.Leader, Epoch: uint64(c.Epoch), Ready: c.Ready && !s.stale.Load()}
	v.Recovered, v.Identity, v.ReadOnly, v.Voterless = uint64(c.Recovered), c.Identity, c.ReadOnly, c.Voterless
	for _, m := range c.Members {
		v.Members = append(v.Members, extension.Member{ID: m.ID, ClientURL: m.ClientURL, Silent: m.Silent})
		v.Learner = v.Learner || m.ID == c.Self && m.Learner
	}
	return v, c.Changed
}

// serveHealth says whether the node can serve a linearizable read or, if asked
// with ?serializable=true, any read.
func (s *Server) serveHealth(w http.ResponseWriter, r *http.Request) {
	servesStale := r.URL.Query().Get("serializable") == "true" && s.hasCaughtUp()
	frontend.WriteHealth(w, !s.stuck() && (servesStale || s.sync(r.Context()) == nil))
}
