// Command prebuild compiles the cairn binaries that tests start: that of the working tree, and those of the commits
// that it is given. A commit that git's history lacks is left for the test that needs it to report.
package main

import (
	"errors"
	"log"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/test/cluster"
)

func main() {
	var builds errgroup.Group
	builds.Go(func() error {
		_, err := cluster.Build()
		return err
	})
	for _, commit := range os.Args[1:] {
		builds.Go(func() error {
			if _, err := cluster.BuildCommit(commit); !errors.Is(err, cluster.ErrNoOlderBuild) {
				return err
			}
			return nil
		})
	}
	if err := builds.Wait(); err != nil {
		log.Fatal(err)
	}
}
