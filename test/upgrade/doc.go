// Package upgrade checks that what the last release of protocol version 1 stored still works.
//
// That release wrote everything in testdata. The test that runs it next to the current binary takes
// minutes and needs the build tag "acceptance". It builds the release from the git history, or takes
// -released-binary. With -update it also rewrites testdata.
//
//	go test ./test/upgrade
//	go test -tags acceptance -v ./test/upgrade
package upgrade
