// Package faults attacks Cairn's promises with real processes. Each test runs
// one scenario of failure while stock clients load the cluster (package load), and
// then judges all that they saw (package check) by the history in the bucket
// (package oracle). docs/design/testing.md says which scenario attacks which promise.
//
// The scenarios are scaled down by default. At full size they run one at a time:
//
//	go test ./test/faults -v -timeout 0 -full
//
// Add -seed N for another draw of the random mixes, and -cold to keep destroying the
// values that the nodes have cached. For a cluster on other machines, see cmd/recorder.
package faults
