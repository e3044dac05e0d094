// Package status describes a cluster to an operator, from its head and from
// whichever nodes answer. `cairn status` and the status page both show what
// Survey returns. None of it is a key, a value or a secret.
package status

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// ReportPath is where a node's HTTP port serves its Report.
const ReportPath = "/status/node"

const reportBytesMax = 1 << 20

// A Role is a node's part in the cluster.
type Role string

// The roles that a node reports.
const (
	Leader   Role = "leader"
	Voter    Role = "voter"
	Learner  Role = "learner" // caught up, and not needed as a voter
	Light    Role = "light"   // the same, and it keeps no log and few values
	Joining  Role = "joining" // starting, catching up, leaving, or without a leader
	ReadOnly Role = "read-only"
)

// Roles lists them all.
var Roles = []Role{Leader, Voter, Learner, Light, Joining, ReadOnly}

// A Report is what a node says of itself.
type Report struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"`
	Version string `json:"version"`
	Role    Role   `json:"role"`
	// NotReady says why /readyz fails, if it does.
	NotReady string      `json:"not_ready,omitempty"`
	Epoch    entry.Epoch `json:"epoch"`
	// Trouble is what has been wrong for longer than a start or a takeover explains.
	Trouble []string `json:"trouble,omitempty"`
	// Committed and Flushed are revisions: the newest that clients can see, and
	// the newest that the node knows the bucket to hold.
	Committed    int64 `json:"committed"`
	Flushed      int64 `json:"flushed"`
	BacklogBytes int64 `json:"backlog_bytes"`
	Keys         int   `json:"keys"`
	Bytes        int64 `json:"bytes"`
	Watchers     int64 `json:"watchers"`
	Lagging      int64 `json:"lagging_watchers"`
	Quota        Quota `json:"quota"`
	// BacklogDiskBytes is what the backlog takes on the node's disk, and BacklogRoomBytes what more it may take.
	BacklogDiskBytes int64 `json:"backlog_disk_bytes"`
	BacklogRoomBytes int64 `json:"backlog_room_bytes"`
	// OutageLeftSeconds is how long the node can take writes without the bucket.
	OutageLeftSeconds float64 `json:"outage_left_seconds"`
	// LeaseHeld, at the leader, says that its lease has time left.
	LeaseHeld bool `json:"lease_held,omitempty"`
	// Compacted is the revision below which reads and watches are refused.
	Compacted int64 `json:"compacted,omitempty"`
	// BucketFailing, at the leader, says that its puts fail or hang.
	BucketFailing bool `json:"bucket_failing,omitempty"`
	// Succession, at a leader with that setting, says whether the line is open, or why not.
	Succession string `json:"succession,omitempty"`
	// Importing says that the cluster follows an etcd, and has yet to switch.
	Importing bool `json:"importing,omitempty"`
	// Lags, at the leader, are the entries that each live follower's disk lacks.
	Lags map[string]entry.Index `json:"lags,omitempty"`

	// The rest count from the start of the process.
	Writes         []Bin  `json:"writes"`
	BucketRequests uint64 `json:"bucket_requests"`
	BucketErrors   uint64 `json:"bucket_errors"`
}

// A Quota is the limit in force on the live data.
type Quota struct {
	Bytes int64 `json:"bytes"`
	// KeysBytes bounds the memory of the keys and their small values.
	KeysBytes int64 `json:"keys_bytes"`
	// Used is the share that is taken. From 1 on, writes that add data are refused.
	Used float64 `json:"used"`
	// Smallest names the node whose memory or disk sets the quota, unless a flag does.
	Smallest string `json:"smallest,omitempty"`
}

// A Bin counts the writes that took up to so many seconds.
type Bin struct {
	Seconds float64 `json:"seconds"`
	Count   uint64  `json:"count"`
}

// A Node is one node, whether or not it answered.
type Node struct {
	Name      string `json:"name"`
	ClientURL string `json:"client_url"`
	Zone      string `json:"zone,omitempty"`
	Votes     bool   `json:"votes"`
	// Stopped says that it left cleanly.
	Stopped bool `json:"stopped"`
	// Lag is nil unless the leader answered, and hears this node.
	Lag *entry.Index `json:"lag"`
	// LocalOnly says that its HTTP port is on loopback, though its peers' is not.
	LocalOnly bool `json:"local_only"`
	// Unasked says that it could not be asked, since its address is in a record that could not be read.
	Unasked bool `json:"unasked"`
	// Report is nil if the node did not answer.
	Report *Report `json:"report"`
}

// A Cluster is the whole picture at one moment.
type Cluster struct {
	ID string    `json:"id"`
	At time.Time `json:"at"`
	// Leader is empty unless a node says that it leads. Holder is from the head.
	Leader       string      `json:"leader"`
	Holder       string      `json:"holder"`
	Epoch        entry.Epoch `json:"epoch"`
	LeaseSeconds float64     `json:"lease_seconds"`
	Renewed      time.Time   `json:"renewed"` // by the holder's clock
	Released     bool        `json:"released"`
	Lapsed       bool        `json:"lapsed"` // by the wall clocks, and no leader says otherwise
	Voters       []string    `json:"voters"`
	Replicas     int         `json:"replicas"`
	Quorum       int         `json:"quorum"`
	Settings     Settings    `json:"settings"`
	// Encryption is the keys that the cluster needs. The first encrypts, and any others are being retired.
	Encryption []head.KeyID `json:"encryption,omitempty"`
	// QuorumZone is the zone that holds a quorum, if the voters without a zone are counted
	// for it. The cluster may not survive its loss. ZoneWarning says so in words.
	QuorumZone  string `json:"quorum_zone,omitempty"`
	ZoneWarning string `json:"zone_warning,omitempty"`

	// Committed is the newest revision that any node knows of, and Flushed the
	// newest in the bucket. If no node answered, the two are equal.
	Committed int64 `json:"committed"`
	Flushed   int64 `json:"flushed"`
	// Outdated says that the bucket is not shown to be the cluster's home, with its newest head.
	Outdated bool `json:"outdated,omitempty"`
	// These three are the leader's.
	Importing     bool   `json:"importing,omitempty"`
	BucketFailing bool   `json:"bucket_failing"`
	Succession    string `json:"succession,omitempty"`
	// Oldest is the first revision that a restore can reach.
	Oldest int64 `json:"oldest"`
	// Compacted is the first that a read or a watch can, as far as any node has said.
	Compacted int64      `json:"compacted"`
	Snapshots []Snapshot `json:"snapshots"`

	// Quota is the leader's, or nil if there is no Leader.
	Quota *Quota `json:"quota"`

	Nodes []Node `json:"nodes"`
}

// A Snapshot is one of those in the bucket.
type Snapshot struct {
	Revision int64     `json:"revision"`
	At       time.Time `json:"at"`
	Bytes    int64     `json:"bytes"`
}

// ID returns a cluster's id as logs and reports show it.
func ID(h *head.Head) string { return fmt.Sprintf("%x", h.Cluster) }

// Survey asks every node that has a record, until ctx ends. It does not ask
// those whose reports are given.
func Survey(ctx context.Context, h head.Head, records []head.Node, given ...*Report) Cluster {
	c := fromHead(&h)
	// `cairn recover` leaves a record, and never served clients.
	records = slices.DeleteFunc(slices.Clone(records), func(r head.Node) bool { return r.Name == head.Visitor })
	c.Settings, c.Encryption = settingsOf(&h, records), h.Encryption
	for _, r := range given {
		c.node(r.Name).Report = r
	}
	for _, name := range c.Voters {
		c.node(name).Votes = true
	}
	for _, record := range records {
		n := c.node(record.Name)
		n.ClientURL, n.Zone, n.Stopped = record.ClientURL, record.Zone, record.Left
		n.LocalOnly = isLoopback(record.HTTPAddress) && !isLoopback(record.PeerAddress)
	}
	c.judgeZones(&h)
	var asking sync.WaitGroup
	reports := make([]*Report, len(records))
	for i, record := range records {
		if reports[i] = c.node(record.Name).Report; reports[i] == nil && !record.Left {
			asking.Go(func() { reports[i] = ask(ctx, record, c.ID) })
		}
	}
	asking.Wait()
	for i, record := range records {
		c.node(record.Name).Report = reports[i]
	}
	c.At = time.Now()
	c.Lapsed = c.Holder != "" && !c.Released && c.ago(c.Renewed).Seconds() > c.LeaseSeconds
	c.addReports()
	for i, n := range c.Nodes {
		hasRecord := slices.ContainsFunc(records, func(r head.Node) bool { return r.Name == n.Name })
		c.Nodes[i].Unasked = n.Report == nil && !hasRecord
	}
	return c
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func fromHead(h *head.Head) Cluster {
	c := Cluster{
		ID: ID(h), Holder: h.Holder.Name, Epoch: h.Epoch,
		LeaseSeconds: h.Lease.Seconds(), Renewed: time.UnixMilli(h.Written), Released: h.Released,
		Voters: []string{}, Replicas: h.Replicas, Quorum: h.Quorum,
		Committed: h.Tip.Revision, Flushed: h.Tip.Revision, Oldest: max(h.Floor.Revision, entry.Origin.Revision),
		Snapshots: []Snapshot{}, Nodes: []Node{},
	}
	for _, v := range h.Voters {
		c.Voters = append(c.Voters, v.Name)
	}
	for _, s := range h.Snapshots {
		c.Snapshots = append(c.Snapshots, Snapshot{s.At.Revision, time.UnixMilli(s.Wall), s.Weight})
	}
	return c
}

// node returns the named node, adding it if it is new. Adding moves the others.
func (c *Cluster) node(name string) *Node {
	i, found := slices.BinarySearchFunc(c.Nodes, name, func(n Node, name string) int { return cmp.Compare(n.Name, name) })
	if !found {
		c.Nodes = slices.Insert(c.Nodes, i, Node{Name: name})
	}
	return &c.Nodes[i]
}

func (c *Cluster) addReports() {
	var leader *Report
	for _, n := range c.Nodes {
		r := n.Report
		if r == nil {
			continue
		}
		c.Committed, c.Flushed = max(c.Committed, r.Committed, r.Flushed), max(c.Flushed, r.Flushed)
		c.Compacted = max(c.Compacted, r.Compacted)
		// A deposed leader may not know it yet.
		if r.Role == Leader && r.Epoch >= c.Epoch && (leader == nil || r.Epoch > leader.Epoch) {
			leader = r
		}
	}
	if leader == nil {
		return
	}
	c.Leader, c.Quota, c.BucketFailing = leader.Name, &leader.Quota, leader.BucketFailing
	c.Succession, c.Importing = leader.Succession, leader.Importing
	c.Lapsed = c.Lapsed && !(leader.LeaseHeld && leader.Name == c.Holder) // it counts by a clock that never steps
	c.node(leader.Name).Lag = new(entry.Index)
	for name, lag := range leader.Lags {
		c.node(name).Lag = &lag
	}
}

// direct goes through no proxy, and keeps no connection open.
var direct = &http.Transport{DisableKeepAlives: true}

// ask returns a node's report, or nil. Whoever answers may be someone else: a
// record may be old, or name a loopback address on another machine.
func ask(ctx context.Context, record head.Node, cluster string) *Report {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+record.HTTPAddress+ReportPath, nil)
	if err != nil {
		return nil
	}
	response, err := direct.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	r := new(Report)
	err = json.NewDecoder(io.LimitReader(response.Body, reportBytesMax)).Decode(r)
	if err != nil || r.Name != record.Name || r.Cluster != "" && r.Cluster != cluster {
		return nil
	}
	return r
}
