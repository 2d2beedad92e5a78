// Package mutation shows that the checks detect real defects. Each test builds the system with a
// few lines replaced, through package overlay, and runs a check that the unmodified build passes:
// a scenario with the history checker, the simulation, or the tests of the mutated package.
//
// The tests take minutes and need the build tag "mutation":
//
//	go test -tags mutation -v ./test/mutation
package mutation
