# Four times the fleet on one machine

The goal is a p99 under 25 ms for ten minutes of `go run ./bench fleet --scale 4`.
