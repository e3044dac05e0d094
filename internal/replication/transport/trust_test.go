package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

func encodeBatch(frames ...[]byte) []byte {
	var b bytes.Buffer
	w := newFrameWriter(&b, false)
	w.writeBatch(batchOf(frames...))
	w.flush()
	return b.Bytes()
}

// intrude sends data to n, inside TLS if there are credentials, and checks that
// n hangs up without a callback.
func intrude(t *testing.T, n *node, credentials *Credentials, data []byte) {
	t.Helper()
	tcp := must(net.Dial("tcp", n.Address)).(*net.TCPConn)
	defer tcp.Close()
	tcp.SetDeadline(time.Now().Add(patience))
	var conn net.Conn = tcp
	if credentials != nil {
		conn = tls.Client(tcp, credentials.tls)
	}
	conn.Write(data)
	tcp.CloseWrite()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection stayed open")
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.events) > 0 || len(n.received) > 0 {
		t.Fatalf("an intruder caused %v and %d deliveries", n.events, len(n.received))
	}
}

func TestNothingIsDeliveredFromWhoeverDoesNotBelong(t *testing.T) {
	var d directory
	a, b := d.start(t, "a"), d.start(t, "b")
	own, stranger := b.config.Credentials, must(NewCredentials(Files{}, quiet))
	posing := func(m head.Member) []byte { return hello{7, Identity{Member: m}, "a"}.encode() }
	future := posing(b.Member)
	future[len(magic)]++
	for name, attack := range map[string]struct {
		credentials *Credentials
		hello       []byte
	}{
		"no TLS":              {nil, posing(b.Member)},
		"no certificate":      {&Credentials{tls: &tls.Config{InsecureSkipVerify: true}}, posing(b.Member)},
		"an unpublished name": {stranger, posing(head.Member{Name: "c", Incarnation: 1})},
		"a peer's name":       {stranger, posing(b.Member)},
		"another incarnation": {own, posing(head.Member{Name: "b", Incarnation: 1})},
		"no incarnation":      {own, posing(head.Member{Name: "b"})},
		"another cluster":     {own, hello{8, b.Identity, "a"}.encode()},
		"another addressee":   {own, hello{7, b.Identity, "c"}.encode()},
		"another version":     {own, future},
	} {
		t.Run(name, func(t *testing.T) {
			intrude(t, a, attack.credentials, append(attack.hello, encodeBatch([]byte("evil"))...))
		})
	}
	connect(b, a)
	exchange(a, b)
}

func TestAKeyIsAPeersOnlyWhileItsProcessIsLetIn(t *testing.T) {
	for name, configure := range map[string]func(*Config){"by the bucket alone": func(*Config) {}, "with a CA": authority(t)} {
		t.Run(name, func(t *testing.T) {
			var d directory
			a, b := d.start(t, "a", configure), d.start(t, "b", configure)
			key := b.config.Credentials.Key().Public().(ed25519.PublicKey)
			if intrude(t, a, b.config.Credentials, hello{8, b.Identity, "a"}.encode()); a.HasPeerWith(key) {
				t.Error("it counts though it is only published, and was turned away")
			}
			connect(b, a)
			exchange(a, b)
			if own, other := a.HasPeerWith(key), a.HasPeerWith(make([]byte, len(key))); !own || other {
				t.Errorf("the peer's key counts: %t; another: %t", own, other)
			}
			b.Close()
			for began := time.Now(); a.HasPeerWith(key); time.Sleep(time.Millisecond) {
				if time.Since(began) > patience {
					t.Fatal("it counts though its process has gone")
				}
			}
		})
	}
}

// dialOnce reports why a cannot open a stream to whoever listens as to.
func dialOnce(t *testing.T, a, to *node) error {
	// Once greeted, each end dials back, and a's own stream would replace this one before its welcome.
	a.Transport.mu.Lock()
	defer a.Transport.mu.Unlock()
	conn := must(net.Dial("tcp", to.Address))
	defer conn.Close()
	_, err := a.greet(t.Context(), tls.Client(conn, a.config.Credentials.tls), to.Name)
	return err
}

func TestNothingIsSentToAnImpostor(t *testing.T) {
	var d directory
	a, impostor := d.start(t, "a"), d.start(t, "b")
	d.start(t, "b") // publishes the true key
	if dialOnce(t, a, impostor) == nil {
		t.Fatal("the impostor was trusted")
	}
}

func TestStrangersNeitherRunUpLookupsNorCrowdOutAPeer(t *testing.T) {
	var d directory
	a, b, stranger := d.start(t, "a"), d.start(t, "b"), must(NewCredentials(Files{}, quiet))
	intrude(t, a, stranger, hello{7, Identity{Member: head.Member{Name: "../head", Incarnation: 1}}, "a"}.encode())
	if d.lookups.Load() > 0 {
		t.Fatal("a path was looked up")
	}
	began := time.Now()
	for i := range 5 * lookupBurst {
		intrude(t, a, stranger, hello{7, Identity{Member: head.Member{Name: fmt.Sprint(i), Incarnation: 1}}, "a"}.encode())
	}
	if n := d.lookups.Load(); float64(n) > lookupBurst+lookupsPerSecond*time.Since(began).Seconds() {
		t.Fatalf("%d lookups in %v", n, time.Since(began))
	}
	connect(a, b)
}

// authority makes a CA, and returns a change that gives a node a certificate from it.
func authority(t *testing.T) func(*Config) {
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "pem")
		must(0, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		return path
	}
	expiry := time.Now().Add(time.Hour)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "CA"}, NotAfter: expiry, IsCA: true, BasicConstraintsValid: true}
	rootPublic, rootKey, _ := ed25519.GenerateKey(nil)
	ca := write("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, root, root, rootPublic, rootKey)))
	return func(c *Config) {
		public, key, _ := ed25519.GenerateKey(nil)
		cert := must(x509.CreateCertificate(rand.Reader, &x509.Certificate{NotAfter: expiry}, root, public, rootKey))
		c.Credentials = must(NewCredentials(Files{ca, write("CERTIFICATE", cert), write("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(key)))}, quiet))
	}
}

func TestAnOperatorsCAIsRequiredAsWellAsTheBucket(t *testing.T) {
	var d, elsewhere directory
	ours := authority(t)
	a, b := d.start(t, "a", ours), d.start(t, "b", ours)
	for _, other := range []*node{d.start(t, "no CA"), d.start(t, "other CA", authority(t)), elsewhere.start(t, "other bucket", ours)} {
		intrude(t, a, other.config.Credentials, hello{7, other.Identity, "a"}.encode())
		if dialOnce(t, a, other) == nil {
			t.Errorf("%s was trusted", other.Name)
		}
	}
	connect(a, b)
	exchange(a, b)
}

func FuzzPort(f *testing.F) {
	var d directory
	a, b, stranger := d.start(f, "a"), d.start(f, "b"), must(NewCredentials(Files{}, quiet))
	f.Add(true, append(hello{7, b.Identity, "a"}.encode(), encodeBatch([]byte("evil"))...))
	f.Add(false, []byte("\x16\x03\x01\x00\x04\x01\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, secure bool, data []byte) {
		intrude(t, a, map[bool]*Credentials{true: stranger}[secure], data)
	})
}

func FuzzStream(f *testing.F) {
	f.Add(hello{7, Identity{Member: head.Member{Name: "a", Incarnation: 1}}, "b"}.encode())
	f.Add(welcome{1, "no"}.encode())
	f.Add(append(encodeBatch([]byte("one"), nil), encodeBatch()...))
	var packed bytes.Buffer
	w, batch := newFrameWriter(&packed, true), batchOf(make([]byte, packedBytesMin))
	batch.AddParcel(parcel.New([][]byte{make([]byte, 4<<10), {1}}))
	w.writeBatch(batch)
	w.flush()
	f.Add(packed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := readHello(bytes.NewReader(data)); err == nil && must(readHello(bytes.NewReader(h.encode()))) != h {
			t.Fatal("a hello changed in a round trip")
		}
		if w, err := readWelcome(bytes.NewReader(data)); err == nil && must(readWelcome(bytes.NewReader(w.encode()))) != w {
			t.Fatal("a welcome changed in a round trip")
		}
		var again []byte
		var repacked bytes.Buffer
		w := newFrameWriter(&repacked, true)
		err := readBatches(bytes.NewReader(data), nil, func(b *Batch) {
			again = append(again, encodeBatch(b.Frames...)...)
			w.writeBatch(b)
		})
		if !bytes.HasPrefix(unpacked(data), again) || !errors.Is(err, codec.ErrCorrupt) && err != io.EOF && err != io.ErrUnexpectedEOF {
			t.Fatalf("read %q, then %v", again, err)
		}
		var third []byte
		w.flush()
		if _ = readBatches(&repacked, nil, func(b *Batch) { third = append(third, encodeBatch(b.Frames...)...) }); !bytes.Equal(again, third) {
			t.Fatalf("%q came back as %q", again, third)
		}
	})
}

// unpacked returns as much of a stream as can be read, as it would be without compression. It shares no code with readBatches.
func unpacked(stream []byte) (plain []byte) {
	for len(stream) >= 4 {
		word := binary.LittleEndian.Uint32(stream)
		end := 4 + int(word&^kindMask)
		if word == endOfBatch {
			end = 4
		} else if end > len(stream) {
			break
		}
		if word == endOfBatch || word&kindMask == kindFrame {
			plain = append(plain, stream[:end]...)
		} else if n, _ := s2.DecodedLen(stream[4:end]); n <= QueueBytesMax {
			block, _ := s2.Decode(nil, stream[4:end])
			for r := codec.NewReader(block); r.Len() > 0 && r.Err() == nil; {
				frame := r.Bytes()
				plain = append(binary.LittleEndian.AppendUint32(plain, uint32(len(frame))), frame...)
			}
		}
		stream = stream[end:]
	}
	return plain
}

func TestSilentSocketsDoNotKeepAPeerOut(t *testing.T) {
	var d directory
	a, stranger := d.start(t, "a"), must(NewCredentials(Files{}, quiet))
	for range 2 * handshakesMax {
		silent, unfinished := must(net.Dial("tcp", a.Address)), tls.Client(must(net.Dial("tcp", a.Address)), stranger.tls)
		defer silent.Close()
		defer unfinished.Close()
		_ = unfinished.Handshake() // and never says hello
	}
	// A real peer would try again until the strangers had timed out, so this is one attempt.
	b := d.start(t, "b")
	b.Close() // or it would dial a when a dials it, and that stream would take this one's place
	conn := tls.Client(must(net.Dial("tcp", a.Address)), b.config.Credentials.tls)
	defer conn.Close()
	conn.Write(hello{7, b.Identity, "a"}.encode())
	if w, err := readWelcome(conn); err != nil || w.refusal != "" {
		t.Errorf("%v, %v", w, err)
	}
}
