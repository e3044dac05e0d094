package main

import (
	"context"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// spreadIdleConnections is more than a node has requests in flight.
const spreadIdleConnections = 256

func spreadCommand() *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use:   "spread HOST:PORT...",
		Short: "Serve one bucket from several emulators, when one machine's disk or link is too small",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, emulators []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			context.AfterFunc(cmd.Context(), func() { _ = listener.Close() })
			if err := http.Serve(listener, spread(emulators)); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:9000", "address to serve on")
	return cmd
}

// spread gives each object to one of the emulators, by its name. It keeps no state, so each node may have its own.
func spread(emulators []string) http.Handler {
	transport := &http.Transport{MaxIdleConnsPerHost: spreadIdleConnections}
	objects := &httputil.ReverseProxy{Transport: transport, Rewrite: func(r *httputil.ProxyRequest) {
		homes := homesOf(r.In.URL.Path, emulators)
		r.Out.URL.Scheme, r.Out.URL.Host = "http", homes[int(crc32.ChecksumIEEE([]byte(r.In.URL.Path)))%len(homes)]
	}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("list-type") {
			objects.ServeHTTP(w, r)
		} else if page, err := listAll(transport, homesOf(r.URL.Query().Get("prefix"), emulators), r); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			_ = xml.NewEncoder(w).Encode(page)
		}
	})
}

// homesOf returns the emulators that may have the objects under a path. A takeover waits for a listing
// of the nodes' records. They are kept together, so that it takes one request, as on a real store.
func homesOf(path string, emulators []string) []string {
	if strings.Contains("/"+path, "/nodes/") {
		return emulators[:1]
	}
	return emulators
}

// A listPage has the fields of S3's answer that a node reads.
type listPage struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

type listedObject struct{ Key, Size, LastModified, ETag string }

// listAll joins the emulators' pages, as far as the one that was cut off first. Their token is a page's last key.
func listAll(transport http.RoundTripper, emulators []string, r *http.Request) (all listPage, err error) {
	pages := make([]listPage, len(emulators))
	var requests errgroup.Group
	for i, emulator := range emulators {
		requests.Go(func() error { return listOne(transport, emulator, r, &pages[i]) })
	}
	if err := requests.Wait(); err != nil {
		return all, err
	}
	for _, page := range pages {
		all.Contents = append(all.Contents, page.Contents...)
		if page.IsTruncated && (!all.IsTruncated || page.NextContinuationToken < all.NextContinuationToken) {
			all.IsTruncated, all.NextContinuationToken = true, page.NextContinuationToken
		}
	}
	all.Contents = slices.DeleteFunc(all.Contents, func(o listedObject) bool { return all.IsTruncated && o.Key > all.NextContinuationToken })
	slices.SortFunc(all.Contents, func(a, b listedObject) int { return strings.Compare(a.Key, b.Key) })
	return all, nil
}

func listOne(transport http.RoundTripper, emulator string, r *http.Request, page *listPage) error {
	request := r.Clone(r.Context())
	request.URL.Scheme, request.URL.Host, request.RequestURI = "http", emulator, ""
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := xml.NewDecoder(response.Body).Decode(page); err != nil {
		return fmt.Errorf("%s answered %s: %w", emulator, response.Status, err)
	}
	return nil
}
