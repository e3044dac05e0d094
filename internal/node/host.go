package node

import (
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/cairn-kv/cairn/internal/process/pace"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A Host is what a node and the program around it have to say to each other.
// With the zero Host, a node changes nothing in its process.
type Host struct {
	// TuneRuntime lets the node set the collector, GOMAXPROCS and huge pages.
	TuneRuntime bool
	// Deathwatch needs a main function that calls fastclose.RunIfWatcher.
	Deathwatch bool
	// LogLevel, unless it is nil, is that of the node's logger, for `cairn set` to change.
	LogLevel *slog.LevelVar
	// Routes, unless it is nil, adds to the HTTP port.
	Routes func(*http.ServeMux)

	// Listening, unless it is nil, is called once the ports for clients and HTTP are open.
	Listening func(clients, http net.Addr)
	// Serving, unless it is nil, is given the node's status, which is Ready only while clients are let in.
	// After a recovery the node starts over, and calls both again.
	Serving func(status func() protocol.Status)

	readPace func() (pace.Reading, error) // replaces pace.Read, unless it is nil
}

// ErrKilled, as the cause of the end of Run's context, stops the node without a word to anyone.
var ErrKilled = errors.New("killed")

func (p *deps) tellHostOf(r role) {
	if p.Host.Serving != nil {
		p.Host.Serving(func() protocol.Status {
			s := r.Status()
			s.Ready = s.Ready && acceptsClients(r, p.history)
			return s
		})
	}
}
