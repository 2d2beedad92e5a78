package ledger

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Signer produces the parts of a batch that need an authority's private keys. They follow from the
// committed ledger alone, so an authority that lost its disk cannot sign two headers for one generation.
type Signer struct {
	SigningKey    ed25519.PrivateKey
	DecryptionKey beacon.DecryptionKey
}

// FindIndex returns the signer's authority index in l, or -1. The other methods require an index.
func (s *Signer) FindIndex(l *Ledger) int {
	return l.state.Authorities.FindIndex(record.GetPublicKey(s.SigningKey))
}

// SignBatch returns batch as the signer's next transaction.
func (s *Signer) SignBatch(l *Ledger, batch *Batch) []byte {
	index := s.FindIndex(l)
	t := rules.Transaction{
		Version:   formatVersion,
		Authority: uint8(index),
		Sequence:  l.GetSequence(index) + 1,
		Height:    l.state.Height,
		Batch:     l.encodeBatch(batch),
	}
	copy(t.Signature[:], ed25519.Sign(s.SigningKey, t.ComputeDigest(l.genesis.NetworkID())))
	return codec.Encode(&t)
}

// AddContributions adds to batch the deal, acknowledgements, seed shares and header signature
// that l still lacks from the signer.
func (s *Signer) AddContributions(l *Ledger, batch *Batch) error {
	index := s.FindIndex(l)
	if draft := l.state.Draft; draft != nil {
		if _, hasSigned := rules.FindSignature(draft.Signatures, index); !hasSigned {
			batch.HeaderSignature = new(epoch.SignAsAuthority(index, s.SigningKey, draft.Header.ComputeDigest()).Signature)
		}
	}
	// A share leaves the signer only after the roster that it will shuffle is committed.
	if shuffle := l.state.Shuffle; shuffle != nil && shuffle.Contributors&(1<<index) == 0 {
		batch.SeedShares = make([]*beacon.SignatureShare, len(l.state.SeedKeys.Qualified))
		for i, deal := range l.state.SeedKeys.Qualified {
			if share, err := deal.SignShare(index, s.DecryptionKey, shuffle.Message[:]); err == nil {
				batch.SeedShares[i] = &share
			}
		}
	}
	if l.hasSeedKeys() {
		return nil
	}
	return s.addKeyGeneration(l, index, batch)
}

func (s *Signer) addKeyGeneration(l *Ledger, index int, batch *Batch) (err error) {
	keys := &l.state.SeedKeys
	for dealer, deal := range keys.Deals {
		if deal != nil && keys.Acknowledgements[dealer]&(1<<index) == 0 {
			if _, err := deal.SignShare(index, s.DecryptionKey, []byte("cohortnet/share-test/1")); err == nil {
				batch.AcknowledgedDeals |= 1 << dealer
			}
		}
	}
	if keys.Deals[index] == nil {
		batch.Deal, err = beacon.NewDeal(l.state.Authorities)
	}
	return err
}
