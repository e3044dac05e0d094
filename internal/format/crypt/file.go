package crypt

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// keysMax keeps a node's proofs within one greeting.
	keysMax = 64
	// fileBytesMax ends the reading of a file that was named by mistake.
	fileBytesMax = 64 << 10
	// advice never quotes a line, which may be most of a key.
	advice = "each key is 32 bytes in base64 on a line of its own, as from `openssl rand -base64 32`"
)

// readKeys returns the keys in a file, in their order. There is at least one.
func readKeys(path string) ([]*Key, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--encryption-key-file: %w", err)
	}
	defer f.Close()
	keys, err := parseKeys(f)
	if err != nil {
		return nil, fmt.Errorf("--encryption-key-file %s: %w", path, err)
	}
	return keys, nil
}

func parseKeys(file io.Reader) (keys []*Key, _ error) {
	// Windows' tools begin a file with a byte order mark, and PowerShell writes UTF-16.
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), fileBytesMax+1))
	if err != nil {
		return nil, err
	}
	if len(text) > fileBytesMax {
		return nil, errors.New("it is too large: " + advice)
	}
	// Files that are joined for a change of key each bring their mark.
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(string(text)), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		secret, err := base64.RawStdEncoding.DecodeString(strings.NewReplacer("-", "+", "_", "/").Replace(strings.TrimRight(line, "=")))
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d is not base64: %s", i+1, advice)
		case len(secret) != secretBytes:
			return nil, fmt.Errorf("line %d, read as base64, has %d bytes: %s", i+1, len(secret), advice)
		}
		if k := newKey(secret); !slices.Contains(idsOf(keys), k.id) {
			keys = append(keys, k)
		}
	}
	switch {
	case len(keys) == 0:
		return nil, errors.New("it has no key: " + advice)
	case len(keys) > keysMax:
		return nil, fmt.Errorf("it has more than %d keys", keysMax)
	}
	return keys, nil
}

func idsOf(keys []*Key) (ids []ID) {
	for _, k := range keys {
		ids = append(ids, k.id)
	}
	return ids
}
