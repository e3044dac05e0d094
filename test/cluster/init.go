package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

// prepareTimeout is far more than `cairn init` should take.
const prepareTimeout = 2 * time.Minute

// Init runs `cairn init` on a bucket. A build that lacks the command founds a cluster as its first node starts.
func (c *Cluster) Init(ctx context.Context, bucketURL string) error {
	return c.runIfKnown(ctx, "init", bucketURL)
}

// Adopt runs `cairn adopt` on a bucket, as for a drill: the original may be out of its reach, and the copy damaged.
// A build that lacks the command serves a copy without it, and one that lacks the flags ignores their variables.
func (c *Cluster) Adopt(ctx context.Context, bucketURL string) error {
	return c.runIfKnown(ctx, "adopt", bucketURL, "CAIRN_ASSUME_NO_ORIGINAL=true", "CAIRN_SKIP_VERIFY=true")
}

func (c *Cluster) runIfKnown(ctx context.Context, command, bucketURL string, variables ...string) error {
	cmd := exec.CommandContext(ctx, c.config.Binary, command, "--bucket", bucketURL)
	cmd.Env = slices.Concat(os.Environ(), c.environment(command), variables)
	if said, err := cmd.CombinedOutput(); err != nil && !bytes.Contains(said, []byte("unknown command")) {
		return fmt.Errorf("cairn %s: %w: %s", command, err, said)
	}
	return nil
}

// prepareBucket does what an operator does before the first member starts: it makes
// a cluster in an empty prefix, and adopts one that the caller has filled.
func (c *Cluster) prepareBucket() error {
	if c.config.NoInit {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), prepareTimeout)
	defer cancel()
	bucketURL := c.BucketURL()
	if i := slices.Index(c.config.Flags, "--bucket"); i >= 0 {
		bucketURL = c.config.Flags[i+1]
	}
	if objects, _ := filepath.Glob(c.ObjectPath("") + "*"); len(objects) > 0 {
		_ = c.Adopt(ctx, bucketURL) // it refuses a bucket that a test has damaged, and the node then says why
		return nil
	}
	return c.Init(ctx, bucketURL)
}

// environment returns a child's credentials, and Config.Env. The emulator tells its callers apart by their access keys.
func (c *Cluster) environment(name string) []string {
	return append([]string{"AWS_ACCESS_KEY_ID=" + name, "AWS_SECRET_ACCESS_KEY=none", "AWS_SESSION_TOKEN="}, c.config.Env...)
}

// Prepare runs now the `cairn init`, or `cairn adopt`, that would otherwise delay the first member's start.
func (c *Cluster) Prepare() error { return c.prepare() }
