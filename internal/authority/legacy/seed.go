package legacy

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// seedKeys is the key generation of package beacon for the current authorities.
type seedKeys struct {
	Deals            []*beacon.Deal // by dealer
	Acknowledgements []uint64       // by dealer; bit i belongs to authority i
	Qualified        []*beacon.Deal
}

func newSeedKeys(authorityCount int) seedKeys {
	return seedKeys{Deals: make([]*beacon.Deal, authorityCount), Acknowledgements: make([]uint64, authorityCount)}
}

// storedLayout is the version 1 encoding of an epoch.Layout.
type storedLayout struct {
	_           struct{} `cbor:",toarray"`
	CohortCount int
	Splits      []epoch.ShardID
}

// pendingShuffle holds every input of the next shuffle except the seed. Nothing in it but the
// shares changes, so an authority that learns the seed first cannot influence the cohorts.
type pendingShuffle struct {
	Epoch  uint64
	Roster []epoch.Member
	Layout storedLayout
	// Message is what the seed keys sign.
	Message      merkle.Hash
	Contributors uint64                    // bit i belongs to authority i
	Shares       [][]beacon.SignatureShare // by qualified deal
}

func (l *Ledger) hasSeedKeys() bool {
	return len(l.state.SeedKeys.Qualified) == l.state.Authorities.WeakQuorumSize()
}

func (l *Ledger) applyDeal(sender int, deal *beacon.Deal) {
	keys := &l.state.SeedKeys
	if deal != nil && !l.hasSeedKeys() && keys.Deals[sender] == nil && deal.Validate(l.state.Authorities) == nil {
		keys.Deals[sender] = deal
	}
}

func (l *Ledger) applyDealAcknowledgements(sender int, dealers uint64) {
	keys := &l.state.SeedKeys
	for dealer, deal := range keys.Deals {
		if deal == nil || l.hasSeedKeys() || dealers&(1<<dealer) == 0 || keys.Acknowledgements[dealer]&(1<<sender) != 0 {
			continue
		}
		keys.Acknowledgements[dealer] |= 1 << sender
		if bits.OnesCount64(keys.Acknowledgements[dealer]) == l.state.Authorities.QuorumSize() {
			keys.Qualified = append(keys.Qualified, deal)
		}
	}
}

func (l *Ledger) freezeRoster(epochNumber uint64, layout storedLayout) {
	roster, network, keyHash := l.buildRoster(), l.genesis.NetworkID(), sha256.New()
	for i := range roster {
		keyHash.Write(roster[i].IdentityKey[:])
	}
	l.state.Shuffle = &pendingShuffle{
		Epoch:   epochNumber,
		Roster:  roster,
		Layout:  layout,
		Message: codec.ComputeDigest("cohortnet/shuffle/1", network[:], epochNumber, keyHash.Sum(nil)),
		Shares:  make([][]beacon.SignatureShare, len(l.state.SeedKeys.Qualified)),
	}
}

func (l *Ledger) applySeedShares(sender int, shares []*beacon.SignatureShare) {
	shuffle := l.state.Shuffle
	if shuffle == nil || len(shares) != len(shuffle.Shares) || shuffle.Contributors&(1<<sender) != 0 {
		return
	}
	shuffle.Contributors |= 1 << sender
	for i, deal := range l.state.SeedKeys.Qualified {
		if shares[i] != nil && deal.VerifyShare(sender, shuffle.Message[:], *shares[i]) == nil {
			shuffle.Shares[i] = append(shuffle.Shares[i], *shares[i])
		}
	}
}

// recoverSeed returns the seed of the pending shuffle once every qualified key has f+1 shares.
func (l *Ledger) recoverSeed() (seed [32]byte, ok bool) {
	shuffle, threshold := l.state.Shuffle, l.state.Authorities.WeakQuorumSize()
	if slices.ContainsFunc(shuffle.Shares, func(shares []beacon.SignatureShare) bool { return len(shares) < threshold }) {
		return seed, false
	}
	seed, err := beacon.ComputeSeed(l.state.SeedKeys.Qualified, shuffle.Message[:], shuffle.Shares)
	return seed, err == nil
}
