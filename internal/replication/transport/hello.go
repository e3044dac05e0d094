package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"unicode"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	magic   = "cairn"
	version = 12

	// greetingBytesMax bounds what is read from a peer that is not yet trusted.
	greetingBytesMax = 4096
)

// A hello is the first thing that the dialler sends inside TLS.
type hello struct {
	cluster uint64
	from    Identity
	to      string
}

// A welcome is the answer to a hello.
type welcome struct {
	incarnation entry.Incarnation
	refusal     string // empty if the stream is accepted
}

func (h hello) encode() []byte {
	b := binary.LittleEndian.AppendUint64(nil, h.cluster)
	b = binary.LittleEndian.AppendUint64(b, uint64(h.from.Incarnation))
	for _, s := range []string{h.from.Name, h.from.Address, h.from.ClientURL, h.to} {
		b = codec.AppendBytes(b, s)
	}
	return greeting(b)
}

func readHello(from io.Reader) (h hello, err error) {
	r, err := readGreeting(from)
	if err != nil {
		return h, err
	}
	h.cluster, h.from.Incarnation = r.Uint64(), entry.Incarnation(r.Uint64())
	for _, s := range []*string{&h.from.Name, &h.from.Address, &h.from.ClientURL, &h.to} {
		*s = string(r.Bytes())
	}
	// The name is about to become part of an object's name.
	unsafe := func(c rune) bool { return c == '/' || !unicode.IsPrint(c) }
	if h.from.Incarnation == 0 || strings.Trim(h.from.Name, ".") == "" || strings.ContainsFunc(h.from.Name, unsafe) {
		r.Fail("impossible sender")
	}
	return h, r.Finish()
}

func (w welcome) encode() []byte {
	return greeting(codec.AppendBytes(binary.LittleEndian.AppendUint64(nil, uint64(w.incarnation)), w.refusal))
}

func readWelcome(from io.Reader) (welcome, error) {
	r, err := readGreeting(from)
	if err != nil {
		return welcome{}, err
	}
	w := welcome{entry.Incarnation(r.Uint64()), string(r.Bytes())}
	return w, r.Finish()
}

// greeting puts the magic, the version and the length in front of body.
func greeting(body []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(append([]byte(magic), version), uint16(len(body))), body...)
}

func readGreeting(from io.Reader) (r codec.Reader, err error) {
	var header [len(magic) + 3]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return r, err
	}
	theirs, length := header[len(magic)], binary.LittleEndian.Uint16(header[len(magic)+1:])
	switch {
	case string(header[:len(magic)]) != magic || length > greetingBytesMax:
		return r, fmt.Errorf("%w: not a Cairn peer", codec.ErrCorrupt)
	case theirs != version:
		return r, fmt.Errorf("%w %d: this build speaks %d", codec.ErrUnknownVersion, theirs, version)
	}
	body := make([]byte, length)
	_, err = io.ReadFull(from, body)
	return codec.NewReader(body), err
}
