package host

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestHostStartsWithDamagedPromises(t *testing.T) {
	h := startTestHost(t)
	term := h.directory.GetLatestHeader().Cohorts[0].Term
	extension := epoch.WitnessStatement{Term: term, Sequence: term.CountExtensions(term.EndsAt)}
	for _, isDamaged := range []bool{false, true} {
		if isDamaged {
			if err := os.WriteFile(filepath.Join(h.config.Path, promiseFileName), []byte("damaged"), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		restarted, err := New(term.EndsAt, h.config)
		if err != nil {
			t.Fatal(err)
		}
		if isSigned := restarted.witnesses.SignStatement(extension) != nil; isSigned == isDamaged {
			t.Errorf("isDamaged=%t: the extension has isSigned=%t", isDamaged, isSigned)
		}
	}
}
