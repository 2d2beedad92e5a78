package cli

import (
	"fmt"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/terminal"
	"example.com/cohortnet/internal/protocol/risk"
)

// safetyProperty is one consequence of the parameters or the authorities.
type safetyProperty struct{ label, value string }

// formatEffects adds to text each safetyProperty that proposals change.
func formatEffects(text *terminal.Text, state *authority.KnownState, proposals []ledger.Proposal) {
	current := listSafetyProperties(state.Parameters, state.Authorities)
	for index, proposed := range listSafetyProperties(state.PreviewProposals(proposals)) {
		if proposed != current[index] {
			text.AddRow(proposed.label, "now "+current[index].value)
			text.AddRow("", "then "+proposed.value)
		}
	}
}

func listSafetyProperties(parameters epoch.Parameters, authorities epoch.AuthoritySet) []safetyProperty {
	model := risk.DefaultCohorts()
	model.Count = parameters.CohortCount
	cohort, _ := model.ComputeRisk(parameters.CohortSize) // Valid parameters have a valid size.
	admission := fmt.Sprintf("a puzzle of %d bits, %s per address and %s per subnet",
		parameters.PuzzleBits, formatKeyCap(parameters.MaxKeysPerAddress), formatKeyCap(parameters.MaxKeysPerSubnet))
	if parameters.RequireInvitation {
		admission = "invited keys only"
	} else if parameters.RequireSeatInvitation {
		admission += "; seats for invited keys only"
	}
	return []safetyProperty{
		{"Authorities:", formatAuthorityCount(authorities)},
		{"Cohorts:", fmt.Sprintf("%s; quorum %d", formatCohortSize(cohort.Size), cohort.QuorumSize)},
		{"Stall risk:", fmt.Sprintf("%s per epoch of %s if %s of the reachable hosts lie",
			formatProbability(cohort.AnyStallProbability, "epochs"), time.Duration(parameters.EpochDuration)*time.Millisecond, formatShare(model.LiarShare))},
		{"Outages:", fmt.Sprintf("cohorts outlast the authorities by %s, and stall that long if half of the peers are lost",
			time.Duration(parameters.HeaderLifetime)*time.Millisecond)},
		{"Admission:", admission},
	}
}

func formatAuthorityCount(authorities epoch.AuthoritySet) string {
	return fmt.Sprintf("%d, of which %d may fail or lie; quorum %d", len(authorities), authorities.WeakQuorumSize()-1, authorities.QuorumSize())
}

func formatKeyCap(maxKeyCount int) string {
	if maxKeyCount == 0 {
		return "unlimited keys"
	}
	return formatCount(maxKeyCount, "key")
}
