package fence

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/knownissue"
)

// Without the directory, cohorts that all have a quorum should be able to extend their term.
func TestQuorumsOfAllCohortsSufficeForAnExtension(t *testing.T) {
	const cohortSize, cohortCount = 160, epoch.MaxWitnessCohortCount
	answeringCount := cohortCount * certificate.ComputeQuorumSize(cohortSize)
	var failure error
	if size := computeExtensionSize(cohortCount*cohortSize, cohortCount*certificate.ComputeFaultLimit(cohortSize)); size > answeringCount {
		failure = fmt.Errorf("an extension needs signerCount=%d, but the quorums have %d members", size, answeringCount)
	}
	knownissue.Report(t, "extension-threshold", failure)
}
