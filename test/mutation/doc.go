// Package mutation shows that the history checker detects real defects. Each
// test builds cohortnet-bench with a few source lines replaced, through
// `go build -overlay`, and runs a scenario that the unmodified build passes.
//
// The tests take minutes and need the build tag "mutation":
//
//	go test -tags mutation -v ./test/mutation
package mutation
