// Package values holds the benchmark of a node's cache of large values. It runs with no
// cluster, on the fleet's data, and needs Linux and a real disk under $TMPDIR:
//
//	GOMAXPROCS=8 go test ./bench/values -run - -bench . -benchtime 1x
package values
