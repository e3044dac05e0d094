package main

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"path/filepath"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// imageUser is the usual one for an image that does not run as root.
const imageUser = 65532

// writeImage writes an OCI archive with an image for each architecture. They have what deploy/Dockerfile's has.
func (r release) writeImage() error {
	var index v1.ImageIndex = empty.Index
	for _, architecture := range architectures {
		image, err := r.image(architecture)
		if err != nil {
			return err
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: architecture}}})
	}
	dir := filepath.Join(r.scratch, "image")
	path, err := layout.Write(dir, empty.Index)
	if err != nil {
		return err
	}
	// The second name is the one that containerd and Docker go by.
	names := map[string]string{"org.opencontainers.image.ref.name": r.version, "io.containerd.image.name": "docker.io/library/cairn:" + r.version}
	if err := path.AppendIndex(index, layout.WithAnnotations(names)); err != nil {
		return err
	}
	members, err := membersOf(dir, "")
	if err != nil {
		return err
	}
	archive, err := r.tar(members...)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.out, "cairn_"+r.version+"_oci.tar"), archive, 0o644)
}

func (r release) image(architecture string) (v1.Image, error) {
	var members []member
	for _, dir := range []string{"etc/", "etc/ssl/", "etc/ssl/certs/", "usr/", "usr/local/", "usr/local/bin/", "var/", "var/lib/"} {
		members = append(members, member{name: dir, mode: 0o755})
	}
	files, err := r.tar(append(members,
		member{name: "LICENSE", from: filepath.Join(root, "LICENSE"), mode: 0o644},
		member{name: "etc/ssl/certs/ca-certificates.crt", content: publicCAs(), mode: 0o644},
		member{name: "tmp/", mode: 0o1777},
		member{name: "usr/local/bin/cairn", from: r.binary("linux", architecture), mode: 0o755},
		member{name: "var/lib/cairn/", mode: 0o755, owner: imageUser},
	)...)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil },
		tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	base, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS: "linux", Architecture: architecture, Created: v1.Time{Time: r.date}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         fmt.Sprintf("%d:%[1]d", imageUser),
			Entrypoint:   []string{"/usr/local/bin/cairn"},
			Env:          []string{"PATH=/usr/local/bin", "CAIRN_DATA_DIR=/var/lib/cairn"},
			Volumes:      map[string]struct{}{"/var/lib/cairn": {}},
			ExposedPorts: map[string]struct{}{"2379/tcp": {}, "2380/tcp": {}, "2381/tcp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.version": r.version, "org.opencontainers.image.source": homepage,
				"org.opencontainers.image.description": description, "org.opencontainers.image.licenses": licence,
			},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

// publicCAs returns Mozilla's roots, for the clouds' endpoints. A file cannot say that a root is trusted only in part, so those are left out.
func publicCAs() (encoded []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return encoded
}
