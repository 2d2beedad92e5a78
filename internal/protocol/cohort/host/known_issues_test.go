package host

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/cohortnet/internal/testing/knownissue"
)

func TestHostStartsWithDamagedPromises(t *testing.T) {
	h := startTestHost(t)
	if err := os.WriteFile(filepath.Join(h.config.Path, promiseFileName), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := New(h.now, h.config)
	knownissue.Report(t, "damaged-fenced-terms", err)
}
