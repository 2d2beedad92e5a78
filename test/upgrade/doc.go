// Package upgrade checks that what earlier releases stored still works, and that a network upgrades while it runs.
//
// The last release of protocol version 1 wrote everything in testdata. The tests that run released
// binaries take minutes and need the build tag "acceptance". They build those from the git history.
// With -update they also rewrite testdata.
//
//	go test ./test/upgrade
//	go test -tags acceptance -v ./test/upgrade
package upgrade
