package store

import "github.com/cairn-kv/cairn/internal/format/entry"

// LeasesEndedBy returns the ids of the key leases that e revokes, or that expire with it.
func LeasesEndedBy(e *entry.Entry) (ids []int64, _ error) {
	fx, err := decodeEffects(e.Effects)
	for _, l := range fx.leases {
		if l.remove {
			ids = append(ids, l.item.ID)
		}
	}
	return ids, err
}
