// Package archive holds the benchmarks behind the bucket's formats. They run
// package internal/archive alone, on the fleet's data at full size:
//
//	go test ./bench/archive -run - -bench Codec
//	go test ./bench/archive -run - -bench 'Restore|Hour' -benchtime 1x
package archive
