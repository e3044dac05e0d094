package main

import (
	"net/http"
	"net/http/pprof"

	"github.com/spf13/pflag"
)

// profileOptions is the flag of a command that can serve Go's profiles. Only this package imports
// net/http/pprof, because importing it adds the profiles to a program's http.DefaultServeMux.
type profileOptions struct{ enabled bool }

func (o *profileOptions) flags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.enabled, "enable-pprof", false, "serve Go's profiles at /debug/pprof/ on --http-listen")
}

// handler returns nil unless profiles were asked for, since anyone who fetches one costs CPU time.
func (o *profileOptions) handler() http.Handler {
	if !o.enabled {
		return nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}
