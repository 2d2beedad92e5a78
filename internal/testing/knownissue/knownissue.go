// Package knownissue marks tests that show a bug of the README's known issues, and are expected to fail.
package knownissue

import "testing"

// Report skips t with failure, the observed violation of the known issue id. A nil failure passes,
// because some issues depend on a race.
func Report(t *testing.T, id string, failure error) {
	t.Helper()
	if failure != nil {
		t.Skipf("expected failure of known issue %s: %v", id, failure)
	}
	t.Logf("known issue %s did not show in this run", id)
}
