package crypt

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// These keep one kind of proof from serving as the other.
const ofPeer, ofRecord = "peer", "record"

// Prove returns a code of challenge under each key that is needed or in the file, since the other side may have any of them.
func (r *Ring) Prove(challenge []byte) []byte { return r.codes(ofPeer, challenge) }

// Proven reports whether proof is from a Ring that shares such a key with r.
func (r *Ring) Proven(challenge, proof []byte) bool { return overlap(r.Prove(challenge), proof) }

// Sign returns a node's record with the proof that its addresses are from a holder of the key, and with the keys that have been retired.
func (r *Ring) Sign(n head.Node) head.Node {
	if r != nil {
		n.Signature, n.Retired = base64.StdEncoding.EncodeToString(r.codes(ofRecord, addresses(n))), r.Replaced()
	}
	return n
}

// Trusts reports whether a record's addresses may be given secrets. Without encryption the bucket is trusted.
func (r *Ring) Trusts(n head.Node) bool {
	signature, _ := base64.StdEncoding.DecodeString(n.Signature) // what is damaged does not match
	return r == nil || overlap(r.codes(ofRecord, addresses(n)), signature)
}

// SignedWhileUsing reports whether that key encrypted for the record's node, as it signed.
func (r *Ring) SignedWhileUsing(n head.Node, id ID) bool {
	k, err := r.find(id)
	signature, _ := base64.StdEncoding.DecodeString(n.Signature)
	return err == nil && bytes.HasPrefix(signature, k.appendCode(nil, ofRecord, addresses(n)))
}

func addresses(n head.Node) []byte {
	return fmt.Appendf(nil, "%x %x %x %x", n.Seen.Cluster, n.Name, n.PeerAddress, n.ClientURL)
}

func (r *Ring) codes(purpose string, message []byte) (codes []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ids := slices.Concat(r.needed, r.inFile)
	for i, id := range ids {
		if !slices.Contains(ids[:i], id) {
			codes = r.known[id].appendCode(codes, purpose, message)
		}
	}
	return codes
}

func (k *Key) appendCode(codes []byte, purpose string, message []byte) []byte {
	mac := hmac.New(sha256.New, k.Derive(purpose))
	mac.Write(message)
	return mac.Sum(codes)
}

func overlap(own, theirs []byte) bool {
	for a := range slices.Chunk(own, sha256.Size) {
		for b := range slices.Chunk(theirs, sha256.Size) {
			if hmac.Equal(a, b) {
				return true
			}
		}
	}
	return false
}
