//go:build unix

package authority_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority"
)

func TestSecretThatOtherUsersCanReadIsRefused(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, authority.SaveSecret(directory, authority.Secret{1}))
	for mode, isRefused := range map[os.FileMode]bool{0o600: false, 0o640: false, 0o644: true} {
		requireSuccess(t, os.Chmod(filepath.Join(directory, authority.SecretFileName), mode))
		if _, err := authority.LoadSecret(directory); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "chmod 600") {
			t.Errorf("mode=%04o: err=%v, expected isRefused=%t", mode, err, isRefused)
		}
	}
}
