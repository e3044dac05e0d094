package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/format/crypt"
)

// This keeps the data from whoever reads the bucket or a disk. It is off because only the operator has a key, and the data
// is lost with it. Give it wherever the cluster holds secrets. See journal/800-encryption.md.
const (
	keyFlagName  = "encryption-key-file"
	keyFlagUsage = "`file` with the keys of an encrypted cluster: on each line, 32 bytes in base64"
)

// A keyPath is that flag's value. An empty one, as from a variable that is not set, must not make a cluster without encryption.
type keyPath string

func (p *keyPath) String() string { return string(*p) }
func (p *keyPath) Type() string   { return "string" }

func (p *keyPath) Set(path string) error {
	if *p = keyPath(path); path == "" {
		return errors.New("it is empty: name a file, or leave the flag out")
	}
	return nil
}

// A keyFlag reads its file once, since that may be a pipe.
type keyFlag struct {
	path   keyPath
	loaded *crypt.Ring
}

func newKeyFlag(cmd *cobra.Command) *keyFlag {
	f := new(keyFlag)
	cmd.PersistentFlags().Var(&f.path, keyFlagName, keyFlagUsage)
	return f
}

// ring returns the keys for one bucket, or nil if there are none.
func (f *keyFlag) ring() (_ *crypt.Ring, err error) {
	if f == nil {
		return nil, nil
	}
	if f.loaded == nil {
		f.loaded, err = crypt.Load(string(f.path))
	}
	return f.loaded.ForAnother(), err
}
