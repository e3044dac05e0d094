package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// pairTimeout is when a disk is taken to hang, and one's own certificate to be unreadable. Whom to trust is never
// decided without the disk, which may be only slow, and have a change that shuts somebody out.
const pairTimeout = 10 * time.Second

// Followed is what some files hold now. Each use reads them, since a file's time and size
// need not change with its contents, and parses them if they have changed.
type Followed[T any] struct {
	flags  string // that name the files
	paths  []string
	parse  func(contents [][]byte) (*T, error)
	logger *slog.Logger
	disk   wait.Disk
	last   atomic.Pointer[T] // the last contents that made sense

	mu   sync.Mutex // guards what follows
	seen [][]byte
	err  error // why seen makes no sense
}

func follow[T any](flags string, logger *slog.Logger, parse func([][]byte) (*T, error), paths ...string) (*Followed[T], error) {
	f := &Followed[T]{flags: flags, paths: paths, parse: parse, logger: slog.New(slog.DiscardHandler)}
	_, err := f.load()
	f.logger = logger
	return f, err
}

// Latest returns the last contents that made sense: a certificate and its key are not replaced
// at one instant. It returns nil if f is nil.
func (f *Followed[T]) Latest() *T {
	if f == nil {
		return nil
	}
	// A read that ends late still counts. Until then no other is begun.
	if began := time.Now(); !f.disk.Try(func() { _, _ = f.load() }) && time.Since(began) >= f.disk.Timeout {
		f.logger.Warn("cannot reload "+f.flags, "error", "the disk does not answer")
	}
	return f.last.Load()
}

// load returns the last contents that made sense, and an error if those of now do not.
func (f *Followed[T]) load() (*T, error) {
	if f == nil {
		return nil, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	var contents [][]byte
	var err error
	for _, path := range f.paths {
		text, failed := os.ReadFile(path)
		contents, err = append(contents, text), errors.Join(err, failed)
	}
	if slices.EqualFunc(contents, f.seen, bytes.Equal) {
		return f.last.Load(), f.err
	}
	f.seen = contents
	var parsed *T
	if err == nil {
		parsed, err = f.parse(contents)
	}
	if err != nil {
		f.err = fmt.Errorf("%s: %w", f.flags, err)
		f.logger.Warn("cannot reload "+f.flags, "error", err)
	} else {
		f.last.Store(parsed)
		f.err = nil
		f.logger.Info("reloaded " + f.flags)
	}
	return f.last.Load(), f.err
}

// FollowPair follows a certificate and its key, in PEM. Errors and log lines name the flags.
func FollowPair(flags, certFile, keyFile string, logger *slog.Logger) (*Followed[tls.Certificate], error) {
	f, err := follow(flags, logger, func(contents [][]byte) (*tls.Certificate, error) {
		if _, err := certificatesIn(contents[0]); err != nil {
			return nil, fmt.Errorf("%s: %w", certFile, err)
		}
		pair, err := tls.X509KeyPair(withoutBOM(contents[0]), withoutBOM(contents[1]))
		if err != nil {
			return nil, explainPair(certFile, keyFile, contents[0], contents[1], err)
		}
		return &pair, nil
	}, certFile, keyFile)
	f.disk.Timeout = pairTimeout
	return f, err
}

// CAs are the certificate authorities in one file.
type CAs struct {
	Pool *x509.CertPool
	all  []*x509.Certificate
}

// FollowCAs follows a PEM file, which must hold some certificates.
func FollowCAs(flag, path string, logger *slog.Logger) (*Followed[CAs], error) {
	return follow(flag, logger, func(contents [][]byte) (*CAs, error) {
		all, err := certificatesIn(contents[0])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		cas := &CAs{Pool: x509.NewCertPool(), all: all}
		for _, ca := range all {
			cas.Pool.AddCert(ca)
		}
		if form := formOf(contents[0]); cas.all == nil && form != "" {
			return nil, fmt.Errorf("%s %s", path, form)
		} else if cas.all == nil {
			return nil, fmt.Errorf("no certificate in %s, which must be PEM", path)
		}
		return cas, nil
	}, path)
}

// certificatesIn fails if any is damaged. To pass over one would shut out all who depend on it.
func certificatesIn(text []byte) (all []*x509.Certificate, _ error) {
	blocks, err := pemBlocks(text)
	for i, block := range blocks {
		switch c, err := x509.ParseCertificate(block.Bytes); {
		case err == nil:
			all = append(all, c)
		case block.Type == "CERTIFICATE":
			return nil, fmt.Errorf("PEM block %d: %w", i+1, err)
		}
	}
	return all, err
}

// These find the first and the last line of each block that is not commented out.
var pemBegin, pemEnd = regexp.MustCompile(`(?m)^[^#\n]*-BEGIN`), regexp.MustCompile(`(?m)^[^#\n]*-----END`)

// pemBlocks fails where package pem would skip a block in silence.
func pemBlocks(text []byte) (blocks []*pem.Block, _ error) {
	for block, rest := pem.Decode(withoutBOM(text)); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if len(blocks) != max(len(pemBegin.FindAll(text, -1)), len(pemEnd.FindAll(text, -1))) {
		return nil, errors.New("a PEM block is indented, damaged or cut short")
	}
	return blocks, nil
}

// withoutBOM drops the marks that Windows puts before text. Package pem skips a block that follows one.
func withoutBOM(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\ufeff"), nil) }
