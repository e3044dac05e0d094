package recovery

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const keyFlag = "--encryption-key-file"

// These are random, so that a compressor leaves the first of each in a block as it is.
var secretKey, secretValue, secretUser = rand.Text(), rand.Text(), rand.Text()

// newEncryptedScene has every node and command use one key file, or none if that is empty.
func newEncryptedScene(t *testing.T, keyFile string, nodes int, flags ...string) *lossScene {
	config := cluster.Config{Nodes: nodes, Replicas: max(nodes, 1), Flags: append(flags, "--snapshot-bytes", "4096"), EmulatorFlags: quickBucket}
	if keyFile != "" {
		config.Env = []string{"CAIRN_ENCRYPTION_KEY_FILE=" + keyFile}
	}
	return newLossScene(t, config)
}

func secretOfSize(i int) string { return strings.Repeat(secretValue, 1+i*i*10) }

const secrets = 6

// plant writes secrets of several sizes, and waits until a snapshot has them.
func (s *lossScene) plant() (revision int64) {
	_, err := clustertest.Client(s.t, s.Endpoints()...).UserAdd(s.ctx, secretUser, "a password")
	s.must(err)
	for i := range secrets {
		revision = s.put(s.Nodes()[0], fmt.Sprint(secretKey, i), secretOfSize(i))
	}
	_, err = s.AwaitHead(s.ctx, "a snapshot", func(h head.Head) bool { return len(h.Snapshots) > 0 && h.Tip.Revision >= revision })
	s.must(err)
	return revision
}

func (s *lossScene) requireSecrets(options ...clientv3.OpOption) {
	s.t.Helper()
	s.must(s.AwaitReady(s.ctx))
	response, err := clustertest.Client(s.t, s.Endpoints()[0]).Get(s.ctx, secretKey, append(options, clientv3.WithPrefix())...)
	s.must(err)
	for i := range secrets {
		if len(response.Kvs) != secrets || string(response.Kvs[i].Value) != secretOfSize(i) {
			s.t.Fatalf("secret %d is not among %v", i, response.Kvs)
		}
	}
}

var base64Run = regexp.MustCompile(`[A-Za-z0-9+/]{40,}`)

// givesAway reports whether data shows a secret or a password's hash: as it is, in base64, or in a section that is only compressed.
func givesAway(data []byte) bool {
	for _, secret := range []string{secretKey, secretValue, secretUser, "$2a$10$"} {
		if bytes.Contains(data, []byte(secret)) {
			return true
		}
	}
	if bytes.HasPrefix(data, []byte("{")) {
		return slices.ContainsFunc(base64Run.FindAll(data, -1), func(run []byte) bool {
			decoded, _ := base64.RawStdEncoding.AppendDecode(nil, run)
			return givesAway(decoded)
		})
	}
	const header, checksum = 5, 8
	for len(data) > header && data[0] != 0 {
		end := min(header+int(binary.LittleEndian.Uint32(data[1:])), len(data))
		for _, start := range []int{header, min(header+crypt.IDBytes, end)} {
			if n, _ := s2.DecodedLen(data[start:end]); n < 1<<20 {
				if raw, _ := s2.Decode(nil, data[start:end]); givesAway(raw) {
					return true
				}
			}
		}
		data = data[min(end+checksum, len(data)):]
	}
	return false
}

// leaks returns the kinds of objects and files that there are, and whether any of each gives a secret away.
func (s *lossScene) leaks() map[string]bool {
	found := map[string]bool{}
	note := func(name string, data []byte) {
		kind, _, _ := strings.Cut(name, "/")
		kind = kind[strings.LastIndex(kind, ".")+1:]
		found[kind] = found[kind] || givesAway(data)
	}
	for name, data := range s.download() {
		note(name, data)
	}
	for _, n := range s.Nodes() {
		s.must(fs.WalkDir(os.DirFS(n.DataDir), ".", func(name string, _ fs.DirEntry, err error) error {
			if data, _ := os.ReadFile(filepath.Join(n.DataDir, name)); len(data) > 0 {
				note(name, data)
			}
			return err
		}))
	}
	return found
}

func (s *lossScene) succeed(mention string, args ...string) {
	s.t.Helper()
	if said, err := s.cairn("", args...); err != nil || !strings.Contains(said, mention) {
		s.t.Fatalf("cairn %s ended with %v, and should have said %q", args, err, mention)
	}
}

func (s *lossScene) killAll() {
	for _, end := range []func(*cluster.Node){(*cluster.Node).Pause, (*cluster.Node).Kill} { // so that none sees another die
		for _, n := range s.Nodes() {
			end(n)
		}
	}
}

func TestNoSecretShowsInAnEncryptedBucketOrOnItsDisks(t *testing.T) {
	t.Parallel()
	for name, keyFile := range map[string]string{"encrypted": crypttest.File(t, "a"), "and all show otherwise": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newEncryptedScene(t, keyFile, 3, "--backlog-bytes", "65536", "--chunk-bytes", "8192")
			s.plant()
			s.must(s.Emulator().Set(s.ctx, emulator.Settings{Outage: emulator.OutageErrors}))
			c := clustertest.Client(t, s.Endpoints()...)
			s.must(cluster.Await(s.ctx, "a backlog on a disk", func(ctx context.Context) error {
				_, err := c.Put(ctx, secretKey+"5", secretOfSize(5))
				if spilled, _ := filepath.Glob(filepath.Join(s.Nodes()[0].DataDir, archive.SpillDir, "chunks*")); len(spilled) == 0 {
					return errors.New("there is none")
				}
				return err
			}))
			s.killAll()
			s.must(s.Emulator().Set(s.ctx, emulator.Settings{}))
			s.replaceHead(nil)
			for _, n := range s.Nodes() {
				s.requireNoStart(n, head.Missing) // which saves its log
			}
			leaks := s.leaks()
			for _, kind := range []string{"chunks", "snapshots", "logs", "log", "values", "backlog"} {
				if leaked, exists := leaks[kind]; !exists || keyFile == "" && !leaked {
					t.Errorf("the search does not cover %s: %v", kind, leaks)
				}
			}
			if keyFile == "" {
				return
			}
			if slices.Contains(slices.Collect(maps.Values(leaks)), true) {
				t.Errorf("secrets show: %v", leaks)
			}
			s.requireKeyRefused(crypt.ErrWrongKey, []string{"recover", "--yes", keyFlag, crypttest.File(t, "other")})
			s.recover(string(head.Missing))
			s.startAll()
			s.requireSecrets()
			s.verify()
		})
	}
}

// requireKeyRefused runs commands on a cluster that has stopped.
func (s *lossScene) requireKeyRefused(want crypt.Mismatch, commands ...[]string) {
	s.t.Helper()
	objects, files := s.download(), s.readFiles(s.Nodes()[0].DataDir)
	for _, args := range commands {
		if said, err := s.cairn("", args...); err == nil || !strings.Contains(said, string(want)) || strings.Contains(said, "damage") {
			s.t.Errorf("cairn %s ended with %v, and should have said %q", args, err, want)
		}
	}
	if !maps.EqualFunc(objects, s.download(), bytes.Equal) || !maps.EqualFunc(files, s.readFiles(s.Nodes()[0].DataDir), bytes.Equal) {
		s.t.Error("a command that was refused has changed something")
	}
}

func TestAWrongOrMissingEncryptionKeyIsAClearErrorThatChangesNothing(t *testing.T) {
	t.Parallel()
	key, other := crypttest.File(t, "a"), crypttest.File(t, "other")
	for name, c := range map[string]struct {
		keyFile string
		given   []string
		want    crypt.Mismatch
	}{
		"missing":  {key, nil, crypt.ErrNoKey},
		"wrong":    {key, []string{keyFlag, other}, crypt.ErrWrongKey},
		"needless": {"", []string{keyFlag, key}, crypt.ErrNotEncrypted},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newEncryptedScene(t, c.keyFile, 1)
			n := s.Nodes()[0]
			s.put(n, "key", "value")
			s.must(n.Stop(s.ctx))
			s.env = nil
			serve := []string{"serve", "--name", n.Name, "--client-listen", n.ClientAddress, "--peer-listen", n.PeerAddress, "--http-listen", n.HTTPAddress}
			commands := [][]string{
				slices.Concat(serve, []string{"--data-dir", n.DataDir}), slices.Concat(serve, []string{"--data-dir", t.TempDir()}), slices.Concat(serve, []string{"--read-only"}),
				{"init"}, {"verify"}, {"inspect", "key", "key"}, {"recover", "--yes"}, {"backup", "--to", "file://" + t.TempDir()},
				{"undo", "key", "--revision", "1", "--endpoints", n.ClientAddress},
			}
			for i := range commands {
				commands[i] = append(commands[i], c.given...)
			}
			s.requireKeyRefused(c.want, commands...)
			s.succeed("stopped", "status")
		})
	}
}

func TestEveryToolWorksOnAnEncryptedClusterAndWhatItMakesIsEncrypted(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "a")
	s := newEncryptedScene(t, keyFile, 1)
	revision, c := s.plant(), clustertest.Client(t, s.Endpoints()...)
	s.succeed(secretValue, "inspect", "key", secretKey+"0", "--values")
	s.requireSalts(crypttest.Ring(t, "a"))

	stream, err := c.Snapshot(s.ctx)
	s.must(err)
	saved, err := io.ReadAll(stream)
	snapshot := filepath.Join(t.TempDir(), "snapshot.db")
	s.must(errors.Join(err, stream.Close(), os.WriteFile(snapshot, saved, 0o600)))
	backup := newEncryptedScene(t, keyFile, 0)
	s.succeed("reaches", "backup", "--to", backup.BucketURL())
	backup.verify()

	_, err = c.Delete(s.ctx, secretKey, clientv3.WithPrefix())
	s.must(err)
	s.succeed("", "undo", secretKey, "--revision", fmt.Sprint(revision), "--yes", "--endpoints", s.Endpoints()[0])
	s.requireSecrets()

	for name, fill := range map[string]func(to *lossScene){
		"import":                  func(to *lossScene) { to.succeed("holds", "import", snapshot) },
		"restore from its backup": func(to *lossScene) { to.restoreFrom(backup) },
		"restore to a revision":   func(to *lossScene) { to.restoreFrom(s, "--revision", fmt.Sprint(revision)) },
		"restore from a cluster that is not encrypted": func(to *lossScene) {
			open := newEncryptedScene(to.t, "", 1)
			open.plant()
			if said, err := to.command(to.ctx, "restore", "--bucket", open.BucketURL(), "--to", to.BucketURL()).CombinedOutput(); err == nil {
				to.t.Fatalf("a plain source passed for an encrypted one: %s", said)
			}
			to.restoreFrom(open, "--source-unencrypted")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			to := newEncryptedScene(t, crypttest.File(t, "b", "a"), 0)
			fill(to)
			_, err := to.AddNode(keyFlag, crypttest.File(t, "b"))
			to.must(err)
			to.requireSecrets()
			to.put(to.Nodes()[0], secretKey, secretValue) // which stays inside the head
			to.killAll()
			if leaks := to.leaks(); !slices.Equal(slices.Compact(slices.Collect(maps.Values(leaks))), []bool{false}) {
				t.Errorf("secrets show: %v", leaks)
			}
		})
	}
	if leaked, exists := backup.leaks()["data"]; leaked || !exists {
		t.Error("secrets show in the backup, or it is empty")
	}
}

func (s *lossScene) restoreFrom(source *lossScene, flags ...string) {
	if said, err := s.command(s.ctx, append([]string{"restore", "--bucket", source.BucketURL(), "--to", s.BucketURL()}, flags...)...).CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, said)
	}
}

// requireSalts checks that one who guesses all that a write says cannot confirm that by its checksum, which the bucket shows.
func (s *lossScene) requireSalts(keys *crypt.Ring) {
	h, err := s.Head(s.ctx)
	s.must(err)
	at := entry.Origin
	s.must(archive.New(s.objects, archive.Options{Keys: keys}).Records(s.ctx, h.Manifest, func(r entry.Record) error {
		if len(r.Changes) > 0 && entry.Next(at, r.Epoch, r.Stamp, r.Body).Checksum == r.Checksum {
			return fmt.Errorf("entry %v has no salt", r.Position)
		}
		at = r.Position
		return nil
	}))
}

func TestTheEncryptionKeyChangesUnderLoadOnlyOnceEveryNodeHasItAndTheOldOneCanThenGo(t *testing.T) {
	t.Parallel()
	shared, own := crypttest.File(t, "old"), crypttest.File(t, "old")
	s := newLossScene(t, cluster.Config{Nodes: 2, Flags: []string{"--delete-grace", "1s", "--snapshot-bytes", "4096"}, Env: []string{"CAIRN_ENCRYPTION_KEY_FILE=" + shared}, EmulatorFlags: quickBucket})
	_, err := s.AddNode(keyFlag, own)
	s.must(errors.Join(err, s.AwaitReady(s.ctx)))
	revision := s.plant()
	_, err = s.AwaitHead(s.ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	s.must(err)
	stop := s.keepWriting()
	defer stop()

	leader, err := s.Leader(s.ctx)
	s.must(err)
	if leader == s.Nodes()[2] {
		shared, own = own, shared
	}
	crypttest.Write(t, shared, "new", "old")
	s.must(cluster.Await(s.ctx, "the leader to wait for a node", func(context.Context) error { return mustMention(leader.Log(), "has not put it first") }))
	s.succeed(fmt.Sprintf("with key %v, and no other", crypttest.Ring(t, "old").Current()), "status")

	crypttest.Write(t, own, "new", "old")
	newKey := crypttest.Ring(t, "new").Current()
	_, err = s.AwaitHead(s.ctx, "the new key", func(h head.Head) bool { return h.Encryption[0] == newKey })
	s.must(err)
	leader.Kill() // so that another has to finish
	s.must(leader.Start())
	_, err = s.AwaitHead(s.ctx, "the old key to be retired", func(h head.Head) bool { return len(h.Encryption) == 1 })
	s.must(err)
	s.killAll()
	stop()

	crypttest.Write(t, shared, "new")
	crypttest.Write(t, own, "new")
	s.startAll()
	s.requireSecrets(clientv3.WithRev(revision))
	s.requireAllKept()
}

func TestALightNodeGetsEncryptedValuesAndHoldsUpNoChangeOfTheKey(t *testing.T) {
	t.Parallel()
	keys := crypttest.File(t, "old")
	s := newEncryptedScene(t, keys, 2, "--delete-grace", "1s")
	s.plant()
	light, err := s.AddNode("--light")
	s.must(errors.Join(err, s.AwaitReady(s.ctx)))
	crypttest.Write(t, keys, "new", "old")
	newKey := crypttest.Ring(t, "new").Current()
	_, err = s.AwaitHead(s.ctx, "the old key to be retired", func(h head.Head) bool { return len(h.Encryption) == 1 && h.Encryption[0] == newKey })
	s.must(err)
	light.Kill()
	crypttest.Write(t, keys, "new")
	s.must(errors.Join(light.Start(), light.AwaitReady(s.ctx)))
	response, err := clustertest.Client(t, light.ClientAddress).Get(s.ctx, fmt.Sprint(secretKey, secrets-1))
	s.must(err)
	metrics, err := light.Get(s.ctx, "/metrics")
	s.must(errors.Join(err, mustMention(string(metrics), "values_from_peers_total 1"), mustMention(string(response.Kvs[0].Value), secretOfSize(secrets-1))))
}

func TestAHeadFromBeforeAChangeOfTheKeyIsCalledRolledBackAndCostsNoWrite(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "old")
	s := newEncryptedScene(t, keyFile, 1, "--delete-grace", "1s")
	n := s.Nodes()[0]
	old := s.changeKey(keyFile)
	crypttest.Write(t, keyFile, "new")

	s.replaceHead(old)
	s.requireNoStart(n, head.RolledBack)
	s.requireRefusal("move this one out of the prefix", "", "--yes")
	s.replaceHead(nil)
	s.requireNoStart(n, head.Missing)
	s.recover()
	s.must(n.Start())
	s.requireAllKept()
}

// changeKey stops the scene's one node after a change from "old" to "new", with both still in the file. It returns a head from before.
func (s *lossScene) changeKey(keyFile string) (old []byte) {
	s.writeSome("early")
	old = s.readHead()
	crypttest.Write(s.t, keyFile, "new", "old")
	newKey := crypttest.Ring(s.t, "new").Needed()
	_, err := s.AwaitHead(s.ctx, "the old key to be retired", func(h head.Head) bool { return slices.Equal(h.Encryption, newKey) })
	s.must(err)
	s.writeSome("late")
	s.must(s.Nodes()[0].Stop(s.ctx))
	return old
}

func TestANodeThatStillHasTheOldKeySavesItsLogUnderAHeadFromBeforeTheChange(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "old")
	s := newEncryptedScene(t, keyFile, 1, "--delete-grace", "1s")
	n := s.Nodes()[0]
	s.replaceHead(s.changeKey(keyFile))
	s.requireNoStart(n, head.RolledBack)
	s.must(mustMention(n.Log(), "has saved its log"))
	s.recover()
	s.must(n.Start())
	s.requireAllKept()
}

func TestARecoveryRefusesAFileThatHasARetiredKeyFirst(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "old")
	s := newEncryptedScene(t, keyFile, 1, "--delete-grace", "1s")
	n := s.Nodes()[0]
	s.replaceHead(s.changeKey(keyFile))
	s.requireNoStart(n, head.RolledBack)
	s.requireKeyRefused(crypt.ErrWrongKey, []string{"recover", "--yes", keyFlag, crypttest.File(t, "old", "new")})
	s.recover()
	if h, err := s.Head(s.ctx); err != nil || h.Encryption[0] != crypttest.Ring(t, "new").Current() {
		t.Fatalf("the head names the keys %v: %v", h.Encryption, err)
	}
	s.must(n.Start())
	s.requireAllKept()
}

func TestANodeGoesOnAfterARecoveryThatFindsNoChunkUnderTheNewKey(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "old")
	s := newEncryptedScene(t, keyFile, 1, "--delete-grace", "1s")
	n := s.Nodes()[0]
	s.writeSome("first")
	earlier := s.download()
	s.changeKey(keyFile)
	s.deleteEverything()
	s.upload(earlier)
	s.requireNoStart(n, head.RolledBack)
	s.succeed("", "recover", "--yes", "--accept-loss")
	s.succeed("", "adopt", "--assume-no-original")
	s.must(n.Start())
	s.writeSome("after")
}

func TestANodeThatRestartsDoesNotFollowAHeadThatWasEditedToNameTheOldKey(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "old")
	s := newEncryptedScene(t, keyFile, 1, "--delete-grace", "1s")
	s.changeKey(keyFile)
	edited, err := head.Decode(s.readHead())
	s.must(err)
	edited.Counter, edited.Encryption = edited.Counter+1, crypttest.Ring(t, "old").Needed()
	s.replaceHead(edited.Encode())
	n := s.Nodes()[0]
	s.must(n.Start())
	n.MayExit()
	s.must(cluster.Await(s.ctx, "the node to take the head or refuse it", func(context.Context) error {
		if now, err := head.Decode(s.readHead()); err == nil && now.Counter > edited.Counter {
			t.Error("it has taken that head")
			return nil
		}
		return mustMention(n.Log(), "goes back to the key")
	}))
}

func TestTheEntriesThatNoClientAsksForHaveSaltsToo(t *testing.T) {
	t.Parallel()
	s := newEncryptedScene(t, crypttest.File(t, "a"), 1)
	c := clustertest.Client(t, s.Endpoints()...)
	lease, err := c.Grant(s.ctx, 2)
	s.must(err)
	put, err := c.Put(s.ctx, secretKey, "", clientv3.WithLease(lease.ID))
	s.must(err)
	_, err = s.AwaitHead(s.ctx, "the lease's end", func(h head.Head) bool { return h.Tip.Revision > put.Header.Revision })
	s.must(err)
	s.requireSalts(crypttest.Ring(t, "a"))
}

func TestAChangeOfTheKeyThatIsTakenBackInAnOutageNeverLands(t *testing.T) {
	t.Parallel()
	keyFile := crypttest.File(t, "old")
	s := newEncryptedScene(t, keyFile, 3)
	_, err := s.AwaitHead(s.ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	s.must(err)
	leader, err := s.Leader(s.ctx)
	s.must(err)
	s.must(s.Emulator().Set(s.ctx, emulator.Settings{Outage: emulator.OutageErrors}))
	crypttest.Write(t, keyFile, "new", "old")
	s.must(cluster.Await(s.ctx, "the nodes to agree", func(context.Context) error { return mustMention(leader.Log(), "every node has the new encryption key") }))

	// A node reports trouble with a wrong file, which shows that it has read that.
	crypttest.Write(t, keyFile, "other")
	for _, n := range s.Nodes() {
		s.must(cluster.Await(s.ctx, "the file to be read", func(context.Context) error { return mustMention(n.Log(), string(crypt.ErrWrongKey)) }))
	}
	crypttest.Write(t, keyFile, "old")
	s.must(s.Emulator().Set(s.ctx, emulator.Settings{}))
	s.plant()
	if h, err := s.Head(s.ctx); !slices.Equal(h.Encryption, crypttest.Ring(t, "old").Needed()) {
		t.Errorf("the head names the keys %v: %v", h.Encryption, err)
	}
}
