package legacy

import (
	"net/netip"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// storedLayout is the version 1 encoding of an epoch.Layout.
type storedLayout struct {
	_           struct{} `cbor:",toarray"`
	CohortCount int
	Splits      []epoch.ShardID
}

// pendingShuffle holds every input of the next epoch except the seed.
type pendingShuffle struct {
	Epoch  uint64
	Roster []epoch.Member
	Layout storedLayout
	rules.SeedRound
}

func (l *Ledger) hasSeedKeys() bool { return l.state.SeedKeys.IsComplete(l.state.Authorities) }

func (l *Ledger) freezeRoster(epochNumber uint64, layout storedLayout) {
	roster, network := l.buildRoster(), l.genesis.NetworkID()
	round := l.state.SeedKeys.NewRound(codec.ComputeDigest("cohortnet/shuffle/1", network[:], epochNumber, rules.HashRoster(roster)))
	l.state.Shuffle = &pendingShuffle{Epoch: epochNumber, Roster: roster, Layout: layout, SeedRound: round}
}

// buildDescriptors returns the encoded descriptors of shuffle. previous holds the cohorts of the epoch before.
func buildDescriptors(parameters *epoch.Parameters, shuffle *pendingShuffle, seed [32]byte, previous []*epoch.Cohort) (encoded [][]byte) {
	shuffler := rules.NewShuffler(parameters, shuffle.Roster, seed)
	cohorts := shuffler.DrawCohorts(shuffle.Layout.CohortCount)
	allCoordinators := rules.CollectCoordinators(cohorts...)
	for index, members := range cohorts {
		var previousReplicas []netip.AddrPort
		if len(previous) == len(cohorts) {
			previousReplicas = previous[index].Replicas
		}
		descriptor := &epoch.Descriptor{Epoch: shuffle.Epoch, Index: index, Members: members}
		shuffler.CompleteDescriptor(descriptor, previousReplicas, allCoordinators)
		encoded = append(encoded, codec.Encode(descriptor))
	}
	return encoded
}
