// Package long marks the tests that "go test ./..." omits, because each takes over about 8 CPU-seconds or waits for over 20 s.
// They run with the build tag "long", and under the race detector. The step "long" of .ci/run finds them by their calls of Require.
package long

import "testing"

// Require skips t unless the build includes the long tests. Call it as the first statement of a top-level test.
func Require(t *testing.T) {
	t.Helper()
	if !isEnabled {
		t.Skip("needs -tags long")
	}
}
