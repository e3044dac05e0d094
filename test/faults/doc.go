// Package faults attacks Cairn's promises with real processes. Each test tells
// one story of failure while stock clients load the cluster (package load), and
// then judges all that they saw (package check) by the history in the bucket
// (package truth). README.md says which story attacks which guarantee.
//
// The stories are scaled down by default. At full size they run one at a time:
//
//	go test ./test/faults -v -timeout 0 -full
//
// Add -seed N for another draw of the random mixes, and -cold to keep destroying the
// values that the nodes have cached. For a cluster on other machines, see cmd/witness.
package faults
