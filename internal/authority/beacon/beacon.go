// Package beacon produces shuffle seeds that f of 3f+1 authorities can neither predict nor bias.
//
// Key generation has no trusted dealer and no timeout. Each authority deals its own random BLS key
// with Feldman's verifiable secret sharing at threshold f+1. The first f+1 deals that 2f+1
// authorities acknowledge qualify, so each qualified key has f+1 honest share holders and at least
// one has an honest dealer. A seed is the hash of the qualified keys' signatures of one message.
// BLS signatures are unique, so the seed does not depend on which shares were combined.
package beacon

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/drand/kyber"
	bls12381 "github.com/drand/kyber/pairing/circl_bls12381"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/sign"
	"github.com/drand/kyber/sign/tbls"
	"golang.org/x/crypto/curve25519"
	"golang.org/x/crypto/nacl/box"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// ErrInvalid reports a deal or a signature share that no honest authority produces.
var ErrInvalid = errors.New("invalid beacon message")

const (
	scalarLength     = 32
	signatureLength  = 48
	commitmentLength = 96
	indexLength      = 2
	// compressionFlag is set in the first byte of a compressed point.
	compressionFlag = 0x80
)

func newScheme() sign.ThresholdScheme { return tbls.NewThresholdSchemeOnG1(bls12381.NewSuite()) }

// DecryptionKey is an X25519 private key.
type DecryptionKey [32]byte

// DeriveEncryptionKey returns the public half of k.
func (k DecryptionKey) DeriveEncryptionKey() (publicKey epoch.EncryptionKey) {
	curve25519.ScalarBaseMult((*[32]byte)(&publicKey), (*[32]byte)(&k))
	return publicKey
}

// Deal is one threshold key: the commitments to its polynomial and one encrypted share per authority.
type Deal struct {
	_               struct{} `cbor:",toarray"`
	Commitments     [][commitmentLength]byte
	EncryptedShares [][scalarLength + box.AnonymousOverhead]byte
}

// NewDeal shares a random key among authorities and discards it.
func NewDeal(authorities epoch.AuthoritySet) (*Deal, error) {
	polynomial := share.NewPriPoly(bls12381.G2, authorities.WeakQuorumSize(), nil, bls12381.NewSuite().RandomStream())
	deal := &Deal{}
	_, commitments := polynomial.Commit(nil).Info()
	for _, commitment := range commitments {
		encoded, err := commitment.MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("encode commitment: %w", err)
		}
		deal.Commitments = append(deal.Commitments, [commitmentLength]byte(encoded))
	}
	for index, authority := range authorities {
		encoded, err := polynomial.Eval(index).V.MarshalBinary()
		if err == nil {
			encoded, err = box.SealAnonymous(nil, encoded, (*[32]byte)(&authority.EncryptionKey), rand.Reader)
		}
		if err != nil {
			return nil, fmt.Errorf("encrypt share: index=%d: %w", index, err)
		}
		deal.EncryptedShares = append(deal.EncryptedShares, [scalarLength + box.AnonymousOverhead]byte(encoded))
	}
	return deal, nil
}

// Validate checks the public part of d. The other methods require a valid deal.
func (d *Deal) Validate(authorities epoch.AuthoritySet) error {
	if len(d.Commitments) != authorities.WeakQuorumSize() || len(d.EncryptedShares) != len(authorities) {
		return fmt.Errorf("%w: commitmentCount=%d, shareCount=%d, authorityCount=%d",
			ErrInvalid, len(d.Commitments), len(d.EncryptedShares), len(authorities))
	}
	_, err := d.decodePolynomial()
	return err
}

func (d *Deal) decodePolynomial() (*share.PubPoly, error) {
	points := make([]kyber.Point, len(d.Commitments))
	for i, encoded := range d.Commitments {
		points[i] = bls12381.G2.Point()
		if encoded[0]&compressionFlag == 0 || points[i].UnmarshalBinary(encoded[:]) != nil {
			return nil, fmt.Errorf("%w: commitments[%d] is not a compressed G2 point", ErrInvalid, i)
		}
	}
	return share.NewPubPoly(bls12381.G2, nil, points), nil
}

// SignatureShare is an authority's index followed by its BLS signature with one key share.
type SignatureShare [indexLength + signatureLength]byte

// SignShare decrypts the key share at index and signs message with it. It fails if the dealer
// encrypted anything but the committed share.
func (d *Deal) SignShare(index int, key DecryptionKey, message []byte) (SignatureShare, error) {
	publicKey := key.DeriveEncryptionKey()
	encoded, ok := box.OpenAnonymous(nil, d.EncryptedShares[index][:], (*[32]byte)(&publicKey), (*[32]byte)(&key))
	scalar := bls12381.G2.Scalar()
	if !ok || scalar.UnmarshalBinary(encoded) != nil {
		return SignatureShare{}, fmt.Errorf("%w: key share index=%d does not decrypt", ErrInvalid, index)
	}
	signature, err := newScheme().Sign(&share.PriShare{I: index, V: scalar}, message)
	if err != nil {
		return SignatureShare{}, fmt.Errorf("sign with key share index=%d: %w", index, err)
	}
	return SignatureShare(signature), d.VerifyShare(index, message, SignatureShare(signature))
}

// VerifyShare checks that signature signs message with the key share at index.
func (d *Deal) VerifyShare(index int, message []byte, signature SignatureShare) error {
	polynomial, err := d.decodePolynomial()
	if err != nil {
		return err
	}
	claimedIndex, err := newScheme().IndexOf(signature[:])
	if err != nil || claimedIndex != index || signature[indexLength]&compressionFlag == 0 ||
		newScheme().VerifyPartial(polynomial, message, signature[:]) != nil {
		return fmt.Errorf("%w: signature does not match key share index=%d", ErrInvalid, index)
	}
	return nil
}

// ComputeSeed combines shares[i], at least f+1 shares of distinct authorities, into the signature
// of message with the key of deals[i], and returns the hash of those signatures.
func ComputeSeed(deals []*Deal, message []byte, shares [][]SignatureShare) (seed [32]byte, _ error) {
	signatures := make([][]byte, len(deals))
	for i, deal := range deals {
		polynomial, err := deal.decodePolynomial()
		if err != nil {
			return seed, err
		}
		var encodedShares [][]byte
		for _, signature := range shares[i] {
			encodedShares = append(encodedShares, signature[:])
		}
		signatures[i], err = newScheme().Recover(polynomial, message, encodedShares, len(deal.Commitments), len(deal.EncryptedShares))
		if err != nil {
			return seed, fmt.Errorf("%w: deals[%d]: %w", ErrInvalid, i, err)
		}
	}
	return codec.ComputeDigest("cohortnet/seed/1", signatures), nil
}
