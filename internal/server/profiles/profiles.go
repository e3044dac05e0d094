// Package profiles serves Go's profiles. It stands alone because importing it adds them to
// http.DefaultServeMux too, which a program that embeds a node must be spared.
package profiles

import (
	"net/http"
	"net/http/pprof"
)

// Handle adds the profiles to mux. They cost CPU time to anyone who asks.
func Handle(mux *http.ServeMux) {
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}
