package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// A member is a file of a tar archive, or a directory if its name ends in a slash.
type member struct {
	name    string
	from    string // the file that has its content, or else
	content []byte
	mode    int64
	owner   int
}

func (r release) tar(members ...member) ([]byte, error) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, m := range members {
		var err error
		if m.from != "" {
			if m.content, err = os.ReadFile(m.from); err != nil {
				return nil, err
			}
		}
		if err := w.WriteHeader(&tar.Header{Name: m.name, Mode: m.mode, Size: int64(len(m.content)), Uid: m.owner, Gid: m.owner, ModTime: r.date}); err != nil {
			return nil, err
		}
		if _, err := w.Write(m.content); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return archive.Bytes(), err
}

func (r release) writeGzippedTar(name string, members ...member) error {
	archive, err := r.tar(members...)
	if err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(r.out, name))
	if err != nil {
		return err
	}
	w := gzip.NewWriter(f)
	_, err = w.Write(archive)
	return errors.Join(err, w.Close(), f.Close())
}

// membersOf returns the files under dir, with their names after prefix. It follows links to files.
func membersOf(dir, prefix string) (members []member, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			members = append(members, member{name: prefix + name, from: filepath.Join(dir, name), mode: 0o644})
		}
		return err
	})
	return members, err
}

func (r release) writeArchive(system, architecture string) error {
	name := fmt.Sprintf("cairn_%s_%s_%s", r.version, system, architecture)
	members := []member{{name: name + "/cairn", from: r.binary(system, architecture), mode: 0o755}}
	for _, file := range []string{"LICENSE", "README.md", "CHANGELOG.md"} {
		members = append(members, member{name: name + "/" + file, from: filepath.Join(root, file), mode: 0o644})
	}
	return r.writeGzippedTar(name+".tar.gz", members...)
}

var chartVersions = regexp.MustCompile(`(?m)^(version|appVersion): .*`)

// writeChart does what `helm package` does, but with the same bytes each time.
func (r release) writeChart() error {
	members, err := membersOf(filepath.Join(root, "deploy/helm/cairn"), "cairn/")
	if err != nil {
		return err
	}
	for i, m := range members {
		if strings.HasSuffix(m.name, "/Chart.yaml") {
			content, err := os.ReadFile(m.from)
			if err != nil {
				return err
			}
			members[i].from, members[i].content = "", chartVersions.ReplaceAll(content, []byte("$1: "+r.version))
		}
	}
	return r.writeGzippedTar("cairn-"+r.version+".tgz", members...)
}
