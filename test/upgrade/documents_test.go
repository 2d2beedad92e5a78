package upgrade

import "testing"

func TestReleasedDocumentsVerifyAndGiveTheSameDraws(t *testing.T) {
	t.Parallel()
	binaryPath := buildBinary(t, "../..")
	for _, releasedCommit := range releasedCommits {
		t.Run(releasedCommit, func(t *testing.T) { checkDocuments(t, binaryPath, extractNetwork(t, releasedCommit)) })
	}
}
