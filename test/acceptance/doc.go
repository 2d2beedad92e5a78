// Package acceptance tests the built cohortnet binary from outside: it starts a
// devnet and uses only the HTTP API, the command line and process signals.
//
// The tests take minutes and need the build tag "acceptance":
//
//	go test -tags acceptance -v ./test/acceptance
//	go test -tags acceptance -v ./test/acceptance -args -full
package acceptance
