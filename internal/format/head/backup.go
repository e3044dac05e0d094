package head

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// backupFormat is the version of a backup's own objects. No head will ever have it, so every build refuses to serve a backup.
const backupFormat = 1001

// ErrBackup says that a Backup stands where a head was expected. It is also a codec.ErrUnknownVersion.
var ErrBackup error = backupError{}

type backupError struct{}

func (backupError) Error() string {
	return "the bucket holds a backup, and no cluster. To make a cluster from it, run `cairn restore` into another prefix"
}

func (backupError) Unwrap() error { return codec.ErrUnknownVersion }

// A Backup takes the head's place in a backup. It is written once.
type Backup struct {
	Cluster  uint64        `json:"cluster,string"`
	Lease    time.Duration `json:"lease_ns"`
	Replicas int           `json:"replicas"`
	// Encrypted says that each object is under the key that it had in the source when it was copied.
	Encrypted bool `json:"encrypted,omitempty"`
}

// EncodeForBackup returns the form in which a backup stores v.
func EncodeForBackup[T Backup | Snapshot](v T) []byte { return wrapAs(backupFormat, v) }

// DecodeFromBackup checks and decodes what EncodeForBackup returned.
func DecodeFromBackup[T Backup | Snapshot](b []byte) (v T, _ error) {
	var e envelope
	if json.Unmarshal(b, &e) != nil || e.Format != backupFormat || xxhash.Sum64(e.Body) != e.Checksum || json.Unmarshal(e.Body, &v) != nil {
		return v, fmt.Errorf("%w: it is not in a backup's envelope", codec.ErrCorrupt)
	}
	return v, nil
}
