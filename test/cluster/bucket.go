package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// Prefix is where in the emulator's bucket the cluster lives.
const Prefix = "cluster"

func (c *Cluster) startEmulator(ctx context.Context) (err error) {
	if c.config.BucketFrom != "" {
		if err := os.Rename(c.config.BucketFrom, c.BucketDir()); err != nil {
			return err
		}
	}
	c.emulatorAddress = c.config.EmulatorAddress
	if c.emulatorAddress == "" {
		if err := c.ports.reserve(&c.emulatorAddress); err != nil {
			return err
		}
	}
	args := append([]string{"emulator", "--listen", c.emulatorAddress, "--dir", c.BucketDir()}, c.config.EmulatorFlags...)
	if c.emulator, err = c.spawn("emulator", c.config.Binary, args, nil); err != nil {
		return err
	}
	// It listens before it has made its directory, so only an answer shows that it is ready. Any answer will do.
	return c.emulator.await(ctx, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodOptions, c.EmulatorURL(), nil)
		if err != nil {
			return err
		}
		request.URL.Opaque, request.Close = "*", true // the HTTP server answers this itself, so the emulator does not count it
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}

// EmulatorURL returns the emulator's endpoint.
func (c *Cluster) EmulatorURL() string { return "http://" + c.emulatorAddress }

// Emulator steers the emulator, to which each node is the client of its name.
func (c *Cluster) Emulator() emulator.Control { return emulator.Control{Endpoint: c.EmulatorURL()} }

// EmulatorPID returns the emulator's process id.
func (c *Cluster) EmulatorPID() int { return c.emulator.pid() }

// BucketURL returns the nodes' --bucket.
func (c *Cluster) BucketURL() string { return "s3://cairn/" + Prefix + "?endpoint=" + c.EmulatorURL() }

// BucketDir returns the emulator's directory.
func (c *Cluster) BucketDir() string { return filepath.Join(c.config.Dir, "bucket") }

// ObjectPath returns the file in which the emulator keeps one of the cluster's objects.
func (c *Cluster) ObjectPath(name string) string {
	return filepath.Join(c.BucketDir(), "cairn", url.PathEscape(Prefix+"/"+name))
}

// CopyBucket pauses the emulator and copies its directory to a new one.
func (c *Cluster) CopyBucket(to string) error {
	c.emulator.pause()
	defer c.emulator.resume()
	return os.CopyFS(to, os.DirFS(c.BucketDir()))
}

// Head reads the head, waiting for there to be one. It goes to the emulator's
// disk, so it is neither counted nor slowed, and works during an outage.
func (c *Cluster) Head(ctx context.Context) (head.Head, error) {
	return c.AwaitHead(ctx, "the head", func(head.Head) bool { return true })
}

// AwaitHead waits for a head that is wanted, and returns it.
func (c *Cluster) AwaitHead(ctx context.Context, what string, wanted func(head.Head) bool) (h head.Head, err error) {
	err = Await(ctx, what, func(context.Context) error {
		stored, err := os.ReadFile(c.ObjectPath("head"))
		if err != nil {
			return err
		}
		if h, err = head.Decode(stored); err != nil {
			return hopeless{err}
		}
		if !wanted(h) {
			return fmt.Errorf("the head has epoch %d, holder %v, voters %v, tip %v", h.Epoch, h.Holder, h.Voters, h.Tip)
		}
		return nil
	})
	return h, err
}
