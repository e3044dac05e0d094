package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// WriteTable writes c for a person to read.
func (c *Cluster) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(t, "cluster\t%s\n", c.ID)
	if c.Importing {
		fmt.Fprintln(t, "import\tit follows an etcd, and takes no writes until `cairn import --switch`")
	}
	fmt.Fprintf(t, "leader\t%s\n", cmp.Or(c.Leader, "none that answers"))
	fmt.Fprintf(t, "epoch\t%d\n", c.Epoch)
	fmt.Fprintf(t, "lease\t%s\n", c.lease())
	fmt.Fprintf(t, "voters\t%s\n", c.voters())
	c.writeZones(t)
	if c.Succession != "" {
		fmt.Fprintf(t, "succession\t%s\n", c.Succession)
	}
	fmt.Fprintf(t, "bucket\t%s\n", c.bucket())
	fmt.Fprintf(t, "history\t%s\n", c.history())
	c.Settings.writeRows(t)
	if keys := c.Encryption; len(keys) == 1 {
		fmt.Fprintf(t, "encryption\twith key %v, and no other is needed\n", keys[0])
	} else if len(keys) > 1 {
		fmt.Fprintf(t, "encryption\tchanging to key %v; still needs %v\n", keys[0], keys[1:])
	}
	if c.Quota != nil {
		fmt.Fprintf(t, "quota\t%s\n", c.Quota)
	}
	fmt.Fprintln(t, "\nNODE\tROLE\tREVISION\tLAG\tWATCHERS\tCLIENTS\tVERSION\tREADY")
	for _, n := range c.Nodes {
		lag := "-"
		if n.Lag != nil {
			lag = fmt.Sprint(*n.Lag)
		}
		switch r := n.Report; {
		case r != nil:
			fmt.Fprintf(t, "%s\t%s\t%d\t%s\t%d\t%s\t%s\t%s\n", n.Name, r.Role, r.Committed, lag, r.Watchers, n.ClientURL, r.Version, r.readiness())
		case n.Stopped:
			fmt.Fprintf(t, "%s\tstopped\t-\t%s\t-\t%s\t-\t-\n", n.Name, lag, n.ClientURL)
		case n.Unasked:
			fmt.Fprintf(t, "%s\tnot asked\t-\t%s\t-\t-\t-\t-\n", n.Name, lag)
		default:
			fmt.Fprintf(t, "%s\tno answer\t-\t%s\t-\t%s\t-\t-\n", n.Name, lag, n.ClientURL)
		}
	}
	if slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.LocalOnly && n.Report == nil && !n.Stopped }) {
		fmt.Fprintln(t, "\nSome nodes may be well, but can be asked only from their own machines: their --http-listen is on loopback.")
	}
	if slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Unasked }) {
		fmt.Fprintln(t, "\nSome nodes may be well, but were not asked: their addresses could not be read from the bucket.")
	}
	return t.Flush()
}

func (r *Report) readiness() string {
	if r.NotReady == "" && len(r.Trouble) > 0 {
		return "yes, but " + strings.Join(r.Trouble, "; ")
	}
	return cmp.Or(r.NotReady, "yes")
}

func (q *Quota) String() string {
	text := fmt.Sprintf("%d%% of %.1f MB in all or %.1f MB in memory", int(100*q.Used), float64(q.Bytes)/1e6, float64(q.KeysBytes)/1e6)
	if q.Smallest != "" {
		text += ", which is what fits in " + q.Smallest
	}
	if q.Used >= 1 {
		text += "; writes that add data get NOSPACE"
	}
	return text
}

func (c *Cluster) ago(t time.Time) time.Duration { return max(c.At.Sub(t), 0).Round(time.Second) }

func (c *Cluster) lease() string {
	age := c.ago(c.Renewed)
	switch {
	case c.Holder == "":
		return "never held"
	case c.Released:
		return fmt.Sprintf("released by %s %v ago", c.Holder, age)
	case c.Lapsed && c.Leader == "":
		return fmt.Sprintf("lapsed, if the clocks agree: %s last renewed it %v ago, for %gs", c.Holder, age, c.LeaseSeconds)
	case c.Lapsed:
		return fmt.Sprintf("lapsed: %s last renewed it %v ago, for %gs", c.Holder, age, c.LeaseSeconds)
	case age.Seconds() > c.LeaseSeconds:
		return fmt.Sprintf("held by %s, for %gs; the head is dated %v ago, so the clocks differ or this is not the newest", c.Holder, c.LeaseSeconds, age)
	}
	return fmt.Sprintf("held by %s, renewed %v ago for %gs", c.Holder, age, c.LeaseSeconds)
}

func (c *Cluster) voters() string {
	if len(c.Voters) == 0 {
		return fmt.Sprintf("none of %d: a write is confirmed once the bucket has it", c.Replicas)
	}
	return fmt.Sprintf("%s (%d of %d; %d confirm a write)", strings.Join(c.Voters, " "), len(c.Voters), c.Replicas, c.Quorum)
}

func (c *Cluster) bucket() string {
	at := fmt.Sprintf("at revision %d", c.Flushed)
	switch {
	case c.Outdated:
		return fmt.Sprintf("ends at revision %d, and may lack confirmed writes: it is not shown to be the home, with the newest head", c.Flushed)
	case slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Report != nil }):
		return fmt.Sprintf("%s, %d behind the newest committed", at, c.Committed-c.Flushed)
	case len(c.Voters) == 0:
		return at + ", with every confirmed write"
	}
	return at + "; later writes may be on the voters' disks alone"
}

func (c *Cluster) history() string {
	from := fmt.Sprintf("from revision %d", c.Oldest)
	if len(c.Snapshots) > 0 && c.Snapshots[0].Revision == c.Oldest {
		from += fmt.Sprintf(" (%v ago)", c.ago(c.Snapshots[0].At))
	}
	if c.Compacted > c.Oldest {
		from += fmt.Sprintf(" for a restore, and from %d for reads and watches", c.Compacted)
	}
	if len(c.Snapshots) == 0 {
		return from + "; no snapshot yet"
	}
	newest := c.Snapshots[len(c.Snapshots)-1]
	return fmt.Sprintf("%s; snapshots: %d, the newest at revision %d (%v ago, %.1f MB)",
		from, len(c.Snapshots), newest.Revision, c.ago(newest.At), float64(newest.Bytes)/1e6)
}
