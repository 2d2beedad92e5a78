package rules

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

const (
	// MaxOpenVoteCount bounds the memory that one authority occupies with votes that nobody seconds.
	MaxOpenVoteCount = 1 << 17
	// VoteLifetime is in milliseconds.
	VoteLifetime = 60_000
)

// OpenVotes maps the digests of the claims that still lack f+1 votes to the expiry times of one authority's votes.
type OpenVotes map[merkle.Hash]int64

// RemoveExpired deletes the votes that have expired at time now.
func (v OpenVotes) RemoveExpired(now int64) {
	maps.DeleteFunc(v, func(_ merkle.Hash, expiresAt int64) bool { return expiresAt <= now })
}

// AddClaimVote records the vote of sender for claim in the table that getVotes returns for its index. Once f+1
// authorities agree, it deletes their votes and returns true.
func AddClaimVote(authorities epoch.AuthoritySet, getVotes func(index int) OpenVotes, sender int, claim any, now int64) (isAgreed bool) {
	// Peers can fill an honest authority's table with claims that they send to no other. Refusing
	// further votes would stop all admissions, whereas a discarded vote is repeated within seconds.
	if len(getVotes(sender)) >= MaxOpenVoteCount {
		clear(getVotes(sender))
	}
	digest := codec.ComputeDigest("cohortnet/claim/1", claim)
	getVotes(sender)[digest] = now + VoteLifetime
	voteCount := 0
	for index := range authorities {
		if getVotes(index)[digest] > now {
			voteCount++
		}
	}
	if voteCount < authorities.WeakQuorumSize() {
		return false
	}
	for index := range authorities {
		delete(getVotes(index), digest)
	}
	return true
}

// PresenceVote states at which address the sender reaches a member. A zero Address withdraws the vote.
type PresenceVote struct {
	_       struct{} `cbor:",toarray"`
	Key     record.PublicKey
	Address netip.AddrPort
	// RoundTrip is an element of epoch.RoundTrips. Only a batch of protocol version 4 encodes it, apart from the vote.
	RoundTrip uint8 `cbor:"-"`
}

// FindAgreedPort returns a port that f+1 authorities have in ports, or 0. With that threshold f liars
// can neither add a peer to the roster nor remove one.
func FindAgreedPort(authorities epoch.AuthoritySet, ports []uint16) uint16 {
	for i, port := range ports {
		voteCount := 0
		for _, other := range ports[i:] {
			if other == port {
				voteCount++
			}
		}
		if port != 0 && voteCount >= authorities.WeakQuorumSize() {
			return port
		}
	}
	return 0
}

// FindSignature searches signatures, which are in ascending authority order, like slices.BinarySearch.
func FindSignature(signatures []epoch.AuthoritySignature, authorityIndex int) (position int, found bool) {
	return slices.BinarySearchFunc(signatures, authorityIndex, func(s epoch.AuthoritySignature, index int) int {
		return cmp.Compare(int(s.Authority), index)
	})
}

// AddHeaderSignature adds a valid signature of sender to draft, up to a quorum. Both pointers may be nil.
func AddHeaderSignature(authorities epoch.AuthoritySet, draft *epoch.SignedHeader, sender int, signature *[ed25519.SignatureSize]byte) {
	if draft == nil || signature == nil || len(draft.Signatures) >= authorities.QuorumSize() {
		return
	}
	digest := draft.Header.ComputeDigest()
	position, hasSigned := FindSignature(draft.Signatures, sender)
	if !hasSigned && authorities[sender].Key.VerifySignature(digest[:], signature[:]) {
		draft.Signatures = slices.Insert(draft.Signatures, position, epoch.AuthoritySignature{Authority: uint8(sender), Signature: *signature})
	}
}
