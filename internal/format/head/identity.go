package head

import "fmt"

// An Identity ties a cluster to one place, by what a copy of its objects does not carry
// along: where they are, how that is reached, and the time that the store gave one of them.
type Identity struct {
	// ID is random, and never 0. Clients tell a cluster from an adopted copy by it.
	ID uint64 `json:"id,string"`
	// Former are the IDs of the homes from which the cluster has moved whole, oldest first.
	Former []uint64 `json:"former,omitempty"`
	// Location is the bucket's URL without its parameters, and so without the endpoint.
	Location string `json:"location"`
	// Anchor names an object that is written once, and Modified is the Unix time in milliseconds that a listing shows for it.
	Anchor   string `json:"anchor"`
	Modified int64  `json:"modified"`
	// File, in a directory, tells the anchor from any copy of it, wherever the directory is renamed to or mounted.
	File string `json:"file,omitempty"`
	// Created, in a directory, is the Unix time in milliseconds at which the anchor's file was created, if the file system says.
	// Unlike File it outlasts a change of owner or device, so another time shows a copy.
	Created int64 `json:"created,omitempty"`
	// HasLedger says that the prefix has been given a Ledger, so that one which is missing has been lost.
	HasLedger bool `json:"has_ledger,omitempty"`
	// Endpoints are known to lead to this very store, oldest first. An identity that an earlier release wrote has none.
	Endpoints []string `json:"endpoints,omitempty"`
	// Since is the head's counter when the first of them was noted. While it stands there, no node has led and any endpoint may join them.
	Since uint64 `json:"since,omitempty"`
	// MovedTo, if it is not empty, is the Location of a copy that has been adopted. The identity then holds nowhere.
	// It repeats the head's Moved, and so outlasts a head that is lost or put back.
	MovedTo string `json:"moved_to,omitempty"`
}

// Encode returns the identity's stored form.
func (i *Identity) Encode() []byte { return wrap(i) }

// DecodeIdentity checks and decodes a stored identity.
func DecodeIdentity(b []byte) (Identity, error) {
	var i Identity
	if err := unwrap(b, &i); err != nil {
		return Identity{}, fmt.Errorf("identity: %w", err)
	}
	return i, nil
}
