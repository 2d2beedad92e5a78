// Package upgrade checks that what earlier releases stored still works, and that a network upgrades while it runs.
//
// Each archive in testdata is a stopped network that one release wrote: its genesis file, the data directories
// of its nodes and authorities, receipts, proofs, and the listings of that time. That of version 1 lacks the
// authorities' chains, which internal/authority/consensus tests. The tests that run released binaries take
// minutes and need the build tag "acceptance". They build those from the git history.
//
//	go test ./test/upgrade
//	go test -tags acceptance -v ./test/upgrade
//	go test -tags acceptance ./test/upgrade -run TestStoreReleasedNetwork -store COMMIT -first-port PORT
//
// The last command adds an archive. Its authorities keep four ports from PORT on, which no other archive may use.
package upgrade
