package main

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	_ "github.com/goreleaser/nfpm/v2/deb" // registers the format
	"github.com/goreleaser/nfpm/v2/files"
	_ "github.com/goreleaser/nfpm/v2/rpm" // registers the format
)

// writePackage writes a deb or an rpm. It installs the unit, but neither enables it nor restarts
// it: a node needs its settings first, and a cluster's nodes must not all restart at once.
func (r release) writePackage(format, architecture string) error {
	file := func(from, to string, mode os.FileMode, kind string) *files.Content {
		return &files.Content{Source: from, Destination: to, Type: kind, FileInfo: &files.ContentFileInfo{Mode: mode}}
	}
	systemd := filepath.Join(root, "deploy/systemd")
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "cairn", Version: r.version, Arch: architecture, Platform: "linux", Section: "database", MTime: r.date,
		Description: description, Homepage: homepage, License: licence, Maintainer: "The Cairn authors",
		Overridables: nfpm.Overridables{
			Recommends: []string{"ca-certificates"},
			Contents: files.Contents{
				file(r.binary("linux", architecture), "/usr/bin/cairn", 0o755, files.TypeFile),
				file(filepath.Join(systemd, "cairn.service"), "/usr/lib/systemd/system/cairn.service", 0o644, files.TypeFile),
				file(filepath.Join(systemd, "cairn.sysusers"), "/usr/lib/sysusers.d/cairn.conf", 0o644, files.TypeFile),
				file(filepath.Join(systemd, "cairn.env"), "/etc/cairn/cairn.env", 0o600, files.TypeConfigNoReplace),
				file(filepath.Join(root, "LICENSE"), "/usr/share/doc/cairn/copyright", 0o644, files.TypeFile),
			},
			Scripts: nfpm.Scripts{PostInstall: "postinstall.sh"},
			RPM:     nfpm.RPM{BuildHost: "localhost"},
		},
	})
	packager, err := nfpm.Get(format)
	if err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(r.out, packager.ConventionalFileName(info)))
	if err != nil {
		return err
	}
	return errors.Join(packager.Package(info, f), f.Close())
}
