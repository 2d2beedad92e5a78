package epoch_test

import (
	"math/bits"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/long"
)

// A faulty seat can register the seat key of an honest one and replay its votes. That equals signing with
// a key of its own: every certificate still has the votes of quorumSize-f distinct honest seats.
func TestCopiedSeatKeysDoNotReduceTheHonestSignersOfACertificate(t *testing.T) {
	long.Require(t)
	const seatCount, honestCount, expectedHonestSignerCount = 7, 5, 3
	message := []byte("checkpoint")
	for _, copiedSeats := range [][2]int{{0, 0}, {0, 1}} {
		directory, peers := fixture.NewDirectory(), fixture.NewPeers(seatCount)
		owners := [seatCount]int{0, 1, 2, 3, 4, copiedSeats[0], copiedSeats[1]}
		for seat, owner := range owners {
			peers[seat].SeatKey = peers[owner].SeatKey
		}
		keys := directory.FindCohort(directory.AddGeneration(0, 1, nil, peers).GetCohortID(0)).Keys
		minSignerCount := honestCount
		for votes := uint(1); votes < 1<<seatCount; votes++ {
			collector, honestSigners := certificate.NewCollector(keys, message), uint(0)
			for seat, owner := range owners {
				if votes>>seat&1 != 0 {
					collector.Add(seat, peers[owner].SeatKey.Sign(message))
					honestSigners |= 1 << owner
				}
			}
			if signerCount := bits.OnesCount(honestSigners); signerCount < minSignerCount {
				if sum, _ := collector.Aggregate(); verifiesForAnyQuorum(keys, message, sum.Signature) {
					minSignerCount = signerCount
				}
			}
		}
		if minSignerCount != expectedHonestSignerCount {
			t.Errorf("copiedSeats=%v: a certificate needs %d honest signers, expected %d", copiedSeats, minSignerCount, expectedHonestSignerCount)
		}
	}
}

// verifiesForAnyQuorum tries every signer bitmap of keys, which must have at most 8 seats.
func verifiesForAnyQuorum(keys *certificate.KeySet, message []byte, signature certificate.Signature) bool {
	for signers := range 1 << keys.SeatCount() {
		claimed := certificate.Multisignature{Signers: certificate.Bitmap{byte(signers)}, Signature: signature}
		if certificate.Verify(certificate.Claim{Keys: keys, Message: message, Multisignature: claimed, MinSignerCount: keys.QuorumSize()}) == nil {
			return true
		}
	}
	return false
}
