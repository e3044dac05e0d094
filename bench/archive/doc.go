// Package archive holds the benchmarks of the bucket's formats and of a node's heap.
// They run with no cluster, on the fleet's data at full size:
//
//	go test ./bench/archive -run - -bench Codec
//	go test ./bench/archive -run - -bench 'Refill|Hour' -benchtime 1x
//	go test ./bench/archive -run - -bench Restore -benchtime 1x -scale 10 -behind 3
//	go test ./bench/archive -run - -bench 'Snapshot|LongHistory' -benchtime 1x -scale 10
//	GOGC=30 GOMAXPROCS=1 go test ./bench/archive -run - -bench Collection -benchtime 20x
package archive
