package rules

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// SeedKeys is the key generation of package beacon for one set of authorities.
type SeedKeys struct {
	Deals            []*beacon.Deal // by dealer
	Acknowledgements []uint64       // by dealer; bit i belongs to authority i
	Qualified        []*beacon.Deal
}

// NewSeedKeys starts a key generation.
func NewSeedKeys(authorityCount int) SeedKeys {
	return SeedKeys{Deals: make([]*beacon.Deal, authorityCount), Acknowledgements: make([]uint64, authorityCount)}
}

// IsComplete reports whether f+1 deals have qualified.
func (k *SeedKeys) IsComplete(authorities epoch.AuthoritySet) bool {
	return len(k.Qualified) == authorities.WeakQuorumSize()
}

// AddDeal keeps the first valid deal of sender. deal may be nil.
func (k *SeedKeys) AddDeal(authorities epoch.AuthoritySet, sender int, deal *beacon.Deal) {
	if deal != nil && !k.IsComplete(authorities) && k.Deals[sender] == nil && deal.Validate(authorities) == nil {
		k.Deals[sender] = deal
	}
}

// AddAcknowledgements records that sender has valid shares of the deals in the bitmap dealers. A quorum qualifies a deal.
func (k *SeedKeys) AddAcknowledgements(authorities epoch.AuthoritySet, sender int, dealers uint64) {
	for dealer, deal := range k.Deals {
		if deal == nil || k.IsComplete(authorities) || dealers&(1<<dealer) == 0 || k.Acknowledgements[dealer]&(1<<sender) != 0 {
			continue
		}
		k.Acknowledgements[dealer] |= 1 << sender
		if bits.OnesCount64(k.Acknowledgements[dealer]) == authorities.QuorumSize() {
			k.Qualified = append(k.Qualified, deal)
		}
	}
}

// SeedRound collects the signature shares of one seed.
type SeedRound struct {
	// Message is what the seed keys sign.
	Message      merkle.Hash
	Contributors uint64                    // bit i belongs to authority i
	Shares       [][]beacon.SignatureShare // by qualified deal
}

// HashRoster returns the part of SeedRound.Message that commits to roster.
func HashRoster(roster []epoch.Member) []byte {
	hash := sha256.New()
	for i := range roster {
		hash.Write(roster[i].IdentityKey[:])
	}
	return hash.Sum(nil)
}

// NewRound returns a round in which k signs message.
func (k *SeedKeys) NewRound(message merkle.Hash) SeedRound {
	return SeedRound{Message: message, Shares: make([][]beacon.SignatureShare, len(k.Qualified))}
}

// AddShares keeps the valid ones of the first shares of sender.
func (r *SeedRound) AddShares(keys *SeedKeys, sender int, shares []*beacon.SignatureShare) {
	if len(shares) != len(r.Shares) || r.Contributors&(1<<sender) != 0 {
		return
	}
	r.Contributors |= 1 << sender
	for i, deal := range keys.Qualified {
		if shares[i] != nil && deal.VerifyShare(sender, r.Message[:], *shares[i]) == nil {
			r.Shares[i] = append(r.Shares[i], *shares[i])
		}
	}
}

// RecoverSeed returns the seed once each of the f+1 qualified keys has f+1 shares.
func (r *SeedRound) RecoverSeed(keys *SeedKeys) (seed [32]byte, ok bool) {
	if slices.ContainsFunc(r.Shares, func(shares []beacon.SignatureShare) bool { return len(shares) < len(keys.Qualified) }) {
		return seed, false
	}
	seed, err := beacon.ComputeSeed(keys.Qualified, r.Message[:], r.Shares)
	return seed, err == nil
}
