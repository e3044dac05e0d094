package certs_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
)

var quiet = slog.New(slog.DiscardHandler)

// handshake returns the common name that the server showed, and its verdict.
func handshake(server, client *tls.Config) (shown string, err error) {
	near, far := net.Pipe()
	defer near.Close()
	verdict := make(chan error, 1)
	go func() {
		defer far.Close()
		verdict <- tls.Server(far, server).Handshake()
	}()
	conn := tls.Client(near, client)
	if err = conn.Handshake(); err == nil {
		shown = conn.ConnectionState().PeerCertificates[0].Subject.CommonName
	}
	_, _ = io.Copy(io.Discard, near)
	return shown, errors.Join(err, <-verdict)
}

// replace moves a file, and gives it a time that no clock is too coarse to show.
func replace(t *testing.T, path, with string) {
	if err := errors.Join(os.Rename(with, path), os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour))); err != nil {
		t.Fatal(err)
	}
}

func TestFilesAreFollowedAndAHalfMadeChangeIsNot(t *testing.T) {
	ca, other := certstest.NewCA(t), certstest.NewCA(t)
	first, second := ca.Issue("first"), ca.Issue("second")
	o := certs.Options{CertFile: first.CertFile, KeyFile: first.KeyFile, TrustedCAFile: ca.CertFile, ClientCRLFile: ca.Revoke()}
	server, err := certs.ServerConfig(o, quiet)
	if err != nil {
		t.Fatal(err)
	}
	alice, bob, stranger := ca.Issue("alice"), ca.Issue("bob"), other.Issue("alice")
	expect := func(when, want string, clientCerts ...certstest.Cert) {
		t.Helper()
		if got, err := handshake(server, ca.Client(clientCerts...)); (err != nil) != (want == "refused") || err == nil && got != want {
			t.Errorf("%s: got %q, %v; want %s", when, got, err, want)
		}
	}
	expect("at first", "first", alice)
	expect("with no certificate", "refused")
	expect("from another CA", "refused", stranger)
	replace(t, o.CertFile, second.CertFile)
	expect("before the key follows", "first", alice)
	replace(t, o.KeyFile, second.KeyFile)
	expect("after it", "second", alice)
	replace(t, o.ClientCRLFile, ca.Revoke(alice))
	expect("once revoked", "refused", alice)
	expect("when another is revoked", "second", bob)
	replace(t, o.TrustedCAFile, other.CertFile)
	expect("while the list is not from the trusted CA of its name", "refused", stranger)
	replace(t, o.ClientCRLFile, other.Revoke())
	expect("from the new CA", "second", stranger)
	expect("from the old CA", "refused", bob)
}

func TestAFileIsFollowedThoughItKeepsItsTimeAndSize(t *testing.T) {
	ca := certstest.NewCA(t)
	first, second := ca.Issue("first"), ca.Issue("second")
	fill := func(path, from string) {
		text, err := os.ReadFile(from)
		text = append(text, bytes.Repeat([]byte("\n"), 4096-len(text))...)
		if err := errors.Join(err, os.WriteFile(path, text, 0o600), os.Chtimes(path, time.Time{}, time.Unix(1, 0))); err != nil {
			t.Fatal(err)
		}
	}
	o := certs.Options{CertFile: filepath.Join(t.TempDir(), "cert"), KeyFile: filepath.Join(t.TempDir(), "key")}
	fill(o.CertFile, first.CertFile)
	fill(o.KeyFile, first.KeyFile)
	server, err := certs.ServerConfig(o, quiet)
	if err != nil {
		t.Fatal(err)
	}
	fill(o.CertFile, second.CertFile)
	if err := os.Remove(o.KeyFile); err != nil {
		t.Fatal(err)
	}
	if got, err := handshake(server, ca.Client()); got != "first" {
		t.Errorf("while the key cannot be read: got %q, %v", got, err)
	}
	fill(o.CertFile, first.CertFile)
	fill(o.KeyFile, first.KeyFile)
	if got, err := handshake(server, ca.Client()); got != "first" {
		t.Errorf("once both are put back: got %q, %v", got, err)
	}
	fill(o.CertFile, second.CertFile)
	fill(o.KeyFile, second.KeyFile)
	if got, err := handshake(server, ca.Client()); got != "second" {
		t.Errorf("once both are replaced: got %q, %v", got, err)
	}
}

func TestOptionsThatProtectLessThanTheySeemToAreRefused(t *testing.T) {
	ca := certstest.NewCA(t)
	c := ca.Issue("server")
	for _, o := range []certs.Options{
		{TrustedCAFile: ca.CertFile},
		{CertFile: c.CertFile},
		{CertFile: c.CertFile, KeyFile: ca.KeyFile},
		{CertFile: c.CertFile, KeyFile: c.KeyFile, TrustedCAFile: c.KeyFile},
		{CertFile: c.CertFile, KeyFile: c.KeyFile, ClientCRLFile: ca.Revoke()},
		{CertFile: c.CertFile, KeyFile: c.KeyFile, MinVersion: "TLS1.0"},
	} {
		if _, err := certs.ServerConfig(o, quiet); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
}
