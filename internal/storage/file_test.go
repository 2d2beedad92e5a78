//go:build unix

package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/cohortnet/internal/storage"
)

func TestPublicFileCanBeConsumedAsSoonAsItAppears(t *testing.T) {
	path := filepath.Join(t.TempDir(), "approval.json")
	for range 10 {
		written := make(chan error, 1)
		go func() { written <- storage.WritePublicFile(path, []byte("{}")) }()
		for _, err := os.Stat(path); err != nil && len(written) == 0; {
			_, err = os.Stat(path)
		}
		info, err := os.Stat(path)
		requireSuccess(t, err)
		requireSuccess(t, os.Remove(path))
		requireSuccess(t, <-written)
		if info.Mode() != 0o644 {
			t.Fatalf("mode=%o, expected 644", info.Mode())
		}
	}
}
