package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
)

const (
	passFile    = "pass"
	passVersion = 1
	// passInterval is how soon the file tells of a new peer.
	passInterval = 500 * time.Millisecond
)

// A pass is what a node with --succession keeps on its disk, so that its next process can reach the other nodes
// without the bucket. It has none of the data. It needs no checksum, since nobody honours one that has changed.
type pass struct {
	Version int
	Bucket  string // a hash of the URL, which may have secrets
	Cluster uint64
	Key     ed25519.PrivateKey
	Peers   []transport.Acquaintance
}

func (p *deps) bucketHash() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(p.Bucket))) }

// mayHavePass reports whether a copy of the file would let in nobody who is to be kept out.
func (p *deps) mayHavePass() bool {
	if p.keys != nil || p.PeerTLS.CA != "" || p.InsecureListen {
		return true
	}
	address, err := net.ResolveTCPAddr("tcp", p.PeerListen)
	return err == nil && address.IP.IsLoopback()
}

// newPassKey returns nil if this node is to have no pass.
func (p *deps) newPassKey() (key ed25519.PrivateKey) {
	switch {
	case p.Protocol.Succession == protocol.SuccessionOff:
	case p.mayHavePass():
		_, key, _ = ed25519.GenerateKey(nil) // the system's source never fails
	default:
		p.logger.Warn("this node cannot restart during an outage of the bucket, since a copy of its disk could then join too; give --peer-trusted-ca-file to allow it")
	}
	return key
}

// readPass returns the pass of the last process, if this one may use it, or else nil.
func (p *deps) readPass() *pass {
	var s pass
	data, _ := os.ReadFile(filepath.Join(p.DataDir, passFile))
	var file io.Reader = bytes.NewReader(data)
	var err error
	if p.keys != nil {
		file, err = p.keys.Reader(file)
	}
	sound := err == nil && json.NewDecoder(file).Decode(&s) == nil && s.Version == passVersion && len(s.Key) == ed25519.PrivateKeySize
	if !sound || p.needsBucket || s.Bucket != p.bucketHash() || p.Protocol.Succession == protocol.SuccessionOff || !p.mayHavePass() {
		return nil
	}
	return &s
}

// keepPass keeps the file up to date until ctx ends.
func (m *member) keepPass(ctx context.Context) {
	if m.passKey == nil {
		_ = os.Remove(filepath.Join(m.DataDir, passFile)) // as a rule there is none, and no peer honours it any more
		return
	}
	var written []byte
	var writtenKey crypt.ID
	every(ctx, passInterval, func() {
		s := pass{Version: passVersion, Bucket: m.bucketHash(), Cluster: m.peers.Cluster, Key: m.passKey}
		if m.doAndWait(func() error { s.Peers = m.acquaintances(); return nil }) != nil {
			return
		}
		data, _ := json.Marshal(s) // which has nothing that could fail
		key := m.keys.Current()
		if bytes.Equal(data, written) && key == writtenKey {
			return
		}
		if err := m.writePass(data); err != nil { // a disk that is really failing is reported by the log's writes
			m.logger.Debug("cannot keep the pass on the disk", "error", err)
			return
		}
		written, writtenKey = data, key
	})
}

// acquaintances must be called in a step.
func (m *member) acquaintances() (all []transport.Acquaintance) {
	for _, name := range slices.Sorted(maps.Keys(m.roster.others)) {
		all = append(all, transport.Acquaintance{Identity: m.roster.others[name], Pass: m.transport.PassOf(name)})
	}
	return all
}

func (p *deps) writePass(data []byte) error {
	var file bytes.Buffer
	w, _ := p.keys.Writer(&file) // a buffer never fails
	_, _ = w.Write(data)
	return replaceFile(filepath.Join(p.DataDir, passFile), file.Bytes())
}
