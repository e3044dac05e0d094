// Package upgrade checks that what earlier builds stored opens in this one.
//
// Each file in testdata has what one such build left behind, and what it told a client that it held. Those files are never
// made again. To add one, list it in fixtures_test.go and run
//
//	go test ./test/upgrade -run Record -record
package upgrade
