package upgrade

import "testing"

func TestReleasedDocumentsVerifyAndGiveTheSameDraws(t *testing.T) {
	checkDocuments(t, buildBinary(t, "../.."), "testdata")
}
