package head

import (
	"encoding/hex"
	"fmt"
)

// A KeyID names an encryption key, and tells nothing of it.
type KeyID [8]byte

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

func (id KeyID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id *KeyID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return fmt.Errorf("%q is not the id of a key", text)
	}
	_, err := hex.Decode(id[:], text)
	return err
}
