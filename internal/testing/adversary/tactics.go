package adversary

import "example.com/cohortnet/internal/testing/adversary/attack"

// buildTactics returns the messages that a lying coordinator composes in place of its own rounds.
// HideBatches and ForceIncomplete follow the best results of the simulation's search.
func buildTactics() map[Behavior][]attack.Tactic {
	const (
		request, manifest, escalate = attack.RequestVotes, attack.ProposeManifest, attack.EscalateWrites
		everybody                   = attack.Everybody
	)
	undoWrites := []attack.Tactic{{Trigger: attack.OnSlot, Action: request, Recipients: everybody, Age: 12_000, CertificateRecipients: everybody}}
	return map[Behavior][]attack.Tactic{
		HideRivals:        undoWrites,
		IgnoreWithdrawals: undoWrites,
		ExpiredRecords:    {{Trigger: attack.OnSlot, Action: request, Recipients: everybody, SlotOffset: -4, CertificateRecipients: everybody}},
		ForgeRecords:      {{Trigger: attack.OnSlot, Action: request, Recipients: everybody, Content: attack.ForgedRecord, CertificateRecipients: everybody}},
		InflateCounts:     {{Trigger: attack.OnSlot, Action: manifest, Recipients: everybody, Content: attack.ForgedRecord, CertificateRecipients: everybody}},
		StaleReplay:       {{Trigger: attack.OnRequest, Action: attack.ReplayMessages, Recipients: attack.RandomHalf, Age: 1_500}},
		Equivocate: {
			{Trigger: attack.OnSlot, Action: request, Recipients: attack.FirstQuorum, Content: attack.OneRecord},
			{Trigger: attack.OnSlot, Delay: 700, Action: request, Recipients: attack.LastQuorum, Content: attack.ConflictingBatch, Age: 1, CertificateRecipients: everybody},
		},
		FloodProposals: {
			{Trigger: attack.OnRequest, Action: request, Recipients: attack.FirstQuorum, Content: attack.ManyRecords, CertificateRecipients: everybody},
			{Trigger: attack.OnCertificate, Action: request, Recipients: everybody, Content: attack.ManyRecords},
			{Trigger: attack.OnSlot, Action: escalate, Recipients: everybody, Content: attack.ManyRecords},
		},
		HideBatches: {
			{Trigger: attack.OnRequest, Delay: 200, Action: request, Recipients: attack.LastQuorum, Content: attack.ManyRecords, SlotOffset: 1, CertificateRecipients: attack.LastQuorum, CertificateDelay: 2_000},
		},
		StarveMembers: {
			{Trigger: attack.OnSlot, Delay: 1_400, Action: request, Recipients: everybody, SlotOffset: 1, CertificateRecipients: attack.Coordinators},
			{Trigger: attack.OnSlot, Delay: 700, Action: manifest, Recipients: everybody, CertificateRecipients: attack.Coordinators},
		},
		HideManifest: {{Trigger: attack.OnSlot, Delay: 700, Action: manifest, Recipients: everybody, CertificateRecipients: attack.Coordinators}},
		ForceIncomplete: {
			{Trigger: attack.OnSlot, Delay: 50, Action: request, Recipients: attack.FirstQuorum, Age: 1_500, IsIncomplete: true, CertificateRecipients: everybody},
			{Trigger: attack.OnSlot, Action: escalate, Recipients: attack.RandomHalf},
		},
	}
}
