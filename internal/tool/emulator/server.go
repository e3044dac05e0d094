// Package emulator is an S3 server for development and tests: as slow and as
// unreliable as it is told to be, and otherwise exact. Conditional puts are
// atomic, reads and lists are strongly consistent, and no reader ever sees part
// of a put. docs/reference/emulator.md is its manual.
//
// It trusts every client, so keep it on loopback.
package emulator

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

// Bucket is the bucket that always exists.
const Bucket = "cairn"

const (
	headerTimeout    = time.Minute
	settingsBytesMax = 1 << 16
)

// A Server answers S3's requests from a directory, and [Control]'s requests.
type Server struct {
	disk     *disk
	ledger   *requestLog
	names    names
	spell    spell
	stopping chan struct{}
	// Each request holds running for reading, so that Serve can wait for them all.
	running sync.RWMutex

	mu      sync.Mutex         // guards regimes
	regimes map[string]*regime // by client; the one under "" is for all the others
}

// Open takes over dir, creating it if need be. Serve gives it up.
func Open(dir string, settings Settings) (*Server, error) {
	if err := settings.validate(); err != nil {
		return nil, err
	}
	disk, err := openDisk(dir)
	if err != nil {
		return nil, err
	}
	return &Server{
		disk:     disk,
		ledger:   newRequestLog(),
		names:    names{closed: map[string]time.Time{}, rivals: map[*exchange]struct{}{}},
		stopping: make(chan struct{}),
		regimes:  map[string]*regime{"": newRegime(settings)},
	}, nil
}

// Serve answers requests until ctx ends, and then drops those in progress. It
// may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	control := s.controlHandler()
	server := &http.Server{
		ReadHeaderTimeout: headerTimeout,
		ConnContext:       withHandshake,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !s.running.TryRLock() {
				hangUp()
			}
			defer s.running.RUnlock()
			// Objects' paths bypass the mux, which would "clean" them.
			if strings.HasPrefix(r.URL.Path, controlPath) {
				control.ServeHTTP(w, r)
			} else {
				s.serveS3(w, r)
			}
		}),
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	close(s.stopping)
	server.Close()
	listener.Close() // in case the server had yet to take it up
	s.running.Lock() // for good
	s.disk.close()
	return err
}

// hangUp ends the calling request by closing its connection.
func hangUp() { panic(http.ErrAbortHandler) }

func (s *Server) controlHandler() http.Handler {
	mux := http.NewServeMux()
	handle := func(method, path string, f func(*http.Request) (any, error)) {
		mux.HandleFunc(method+" "+controlPath+path, func(w http.ResponseWriter, r *http.Request) {
			r.Body = http.MaxBytesReader(w, r.Body, settingsBytesMax)
			answer, err := f(r)
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(answer)
		})
	}
	for _, path := range []string{"settings", "settings/{client}"} {
		handle(http.MethodGet, path, s.getSettings)
		handle(http.MethodPatch, path, s.changeSettings)
	}
	handle(http.MethodDelete, "settings/{client}", s.resetSettings)
	handle(http.MethodGet, "counters", s.getCounters)
	handle(http.MethodGet, "log", s.getLog)
	return mux
}

func (s *Server) regimeOf(client string) *regime {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p, ok := s.regimes[client]; ok {
		return p
	}
	return s.regimes[""]
}

// replaceRegime installs p, or if it is nil removes the client's regime.
func (s *Server) replaceRegime(client string, p *regime) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old, ok := s.regimes[client]; ok {
		close(old.replaced)
		delete(s.regimes, client)
	}
	if p != nil {
		s.regimes[client] = p
	}
}

func (s *Server) getSettings(r *http.Request) (any, error) {
	return s.regimeOf(r.PathValue("client")).Settings, nil
}

// changeSettings keeps whatever the request does not mention, unless it asks to replace all.
func (s *Server) changeSettings(r *http.Request) (any, error) {
	client := r.PathValue("client")
	var settings Settings
	if !r.URL.Query().Has("replace") {
		settings = s.regimeOf(client).Settings
	}
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&settings); err != nil {
		return nil, err
	}
	if err := settings.validate(); err != nil {
		return nil, err
	}
	s.replaceRegime(client, newRegime(settings))
	return settings, nil
}

func (s *Server) resetSettings(r *http.Request) (any, error) {
	s.replaceRegime(r.PathValue("client"), nil)
	return s.getSettings(r)
}

func (s *Server) getCounters(*http.Request) (_ any, err error) {
	counters := s.ledger.counters()
	counters.StoredBytes, err = s.disk.storedBytes()
	return counters, err
}

func (s *Server) getLog(r *http.Request) (any, error) {
	var since time.Time
	if text := r.URL.Query().Get("since"); text != "" {
		if err := since.UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("since: %w", err)
		}
	}
	return s.ledger.since(since), nil
}
