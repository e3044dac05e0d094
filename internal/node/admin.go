package node

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// admin is the HTTP port for operators. It answers from before the node has
// reached its bucket until it has stopped.
type admin struct {
	server *http.Server
	role   atomic.Pointer[role]
}

func startAdmin(cfg Config) (*admin, error) {
	listener, err := listen("--http-listen", cfg.HTTPListen)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	a := &admin{server: &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}}
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", a.serveReady)
	mux.Handle("GET /metrics", promhttp.Handler())
	if cfg.Profiling {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	go a.server.Serve(listener)
	return a, nil
}

func (a *admin) observe(r role) { a.role.Store(&r) }

func (a *admin) close() { a.server.Close() }

func (a *admin) serveReady(w http.ResponseWriter, _ *http.Request) {
	r := a.role.Load()
	if r == nil {
		http.Error(w, "waiting for the bucket", http.StatusServiceUnavailable)
		return
	}
	switch s := (*r).Status(); {
	case s.Ready:
		fmt.Fprintln(w, "ok")
	case s.WaitingFor != "":
		http.Error(w, "waiting for "+s.WaitingFor, http.StatusServiceUnavailable)
	default:
		http.Error(w, "not a voter yet, or no longer", http.StatusServiceUnavailable)
	}
}
