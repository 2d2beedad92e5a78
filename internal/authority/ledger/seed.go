package ledger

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

// pendingShuffle holds every input of the next shuffle except the seed. Nothing in it but the
// shares changes, so an authority that learns the seed first cannot influence the cohorts.
type pendingShuffle struct {
	Layout epoch.Layout
	// Indexes holds the cohorts to draw, in ascending order.
	Indexes []int
	// The header activates Lead after its publication, but not before PlannedAt.
	Lead      int64
	PlannedAt int64
	Roster    epoch.MemberList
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

// freezeRoster completes shuffle with the current roster and asks the authorities for its seed.
func (l *Ledger) freezeRoster(shuffle *pendingShuffle) {
	shuffle.Roster = l.buildRoster()
	network, keyHash := l.genesis.NetworkID(), sha256.New()
	for i := range shuffle.Roster {
		keyHash.Write(shuffle.Roster[i].IdentityKey[:])
	}
	shuffle.Message = codec.ComputeDigest("cohortnet/shuffle/2", network[:], l.getPreviousHeader().Generation+1, keyHash.Sum(nil))
	shuffle.Shares = make([][]beacon.SignatureShare, len(l.state.SeedKeys.Qualified))
	l.state.Shuffle = shuffle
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
