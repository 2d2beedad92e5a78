package authority

import (
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

func TestCookieIsBoundToSourceAndExpires(t *testing.T) {
	key, source, now := generateCookieKey(), netip.MustParseAddrPort("127.0.0.1:1"), time.Now()
	cookie := key.issueCookie(source, now)
	actual := [...]bool{
		key.isValidCookie(cookie, source, now.Add(cookiePeriod)),
		key.isValidCookie(cookie, source, now.Add(2*cookiePeriod)),
		key.isValidCookie(cookie, netip.MustParseAddrPort("127.0.0.2:1"), now),
	}
	if expected := [...]bool{true, false, false}; actual != expected {
		t.Errorf("validity after one period, after two, and from another source=%v, expected %v", actual, expected)
	}
}

func TestClaimQueueLimitsEachSubnet(t *testing.T) { synctest.Test(t, checkSubnetLimit) }

func checkSubnetLimit(t *testing.T) {
	q := newClaimQueue(&epoch.Parameters{MaxKeysPerSubnet: 1})
	addClaim := func(key, subnet byte) error {
		return q.addClaim(queuedClaim{claim: &ledger.Claim{Key: record.PublicKey{key}, Address: netip.AddrFrom4([4]byte{127, 0, subnet, key})}})
	}
	for i := range byte(2 * claimsPerKey) {
		if err := addClaim(i/2, 0); err != nil { // a repetition does not count
			t.Fatal(err)
		}
	}
	if err := addClaim(100, 0); !errors.Is(err, rpc.ErrOverloaded) {
		t.Errorf("error=%v, expected ErrOverloaded", err)
	}
	otherSubnetError := addClaim(101, 1)
	time.Sleep(claimWindow)
	if err := errors.Join(otherSubnetError, addClaim(100, 0)); err != nil || len(q.verified) != claimsPerKey+2 {
		t.Errorf("error=%v, claimCount=%d, expected %d", err, len(q.verified), claimsPerKey+2)
	}
}

func TestLowerSubnetCapDoesNotLimitAdmittedKeys(t *testing.T) {
	for _, keyCount := range []int{8, 1000} {
		q := newClaimQueue(&epoch.Parameters{MaxKeysPerSubnet: 1})
		for index := range max(claimsPerKey*keyCount-1, 512) {
			claim := &ledger.Claim{Key: record.PublicKey{byte(index), byte(index >> 8)}, Address: netip.MustParseAddr("127.0.0.1")}
			_ = q.addClaim(queuedClaim{claim: &ledger.Claim{Key: claim.Key, Address: claim.Address, Topic: &record.TopicID{1}}}) // exhausts the budget of new keys
			if err := q.addClaim(queuedClaim{claim: claim, isAdmitted: true, subnetKeyCount: keyCount}); err != nil {
				t.Fatalf("keyCount=%d, index=%d: %v", keyCount, index, err)
			}
		}
	}
}

func TestReportsOfChangesKeepNoTicketClaimOut(t *testing.T) {
	for _, maxKeysPerSubnet := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			q := newClaimQueue(&epoch.Parameters{MaxKeysPerSubnet: maxKeysPerSubnet})
			addClaim := func(index int, changedAt int64) error {
				key := record.PublicKey{byte(index), byte(index >> 8)}
				claim := &ledger.Claim{Key: key, Address: netip.MustParseAddr("127.0.0.1"), Topic: &record.TopicID{1}, UnitCount: 1, WithdrawnAt: changedAt}
				return q.addClaim(queuedClaim{claim: claim, isAdmitted: true})
			}
			for index := range maxQueuedClaimCount {
				_ = addClaim(index, 1)
			}
			if err := addClaim(maxQueuedClaimCount, 0); err != nil || len(q.verified) > rules.MaxClaimCount {
				t.Errorf("maxKeysPerSubnet=%d: err=%v, claimCount=%d; expected the claim in the next batch", maxKeysPerSubnet, err, len(q.verified))
			}
		})
	}
}

func TestInvalidProofOfPossessionAffectsOnlyItsOwnClaim(t *testing.T) {
	var batch []queuedClaim
	for range 3 {
		key := certificate.GenerateKey()
		batch = append(batch, queuedClaim{claim: &ledger.Claim{SeatKey: new(key.PublicKey())}, possessionProof: new(key.ProvePossession())})
	}
	// Swapped proofs have the correct sum.
	batch[0].possessionProof, batch[2].possessionProof = batch[2].possessionProof, batch[0].possessionProof
	q := newClaimQueue(&epoch.Parameters{})
	q.verifyBatch(batch)
	if len(q.verified) != 1 || q.verified[0] != batch[1].claim {
		t.Errorf("verified=%v, expected only %p", q.verified, batch[1].claim)
	}
}

func TestAuthorityDoesNotCountItsOwnPauseAsAbsence(t *testing.T) {
	genesis := &epoch.Genesis{Parameters: epoch.LocalParameters()}
	table, l, now := newPresenceTable(genesis, nil), ledger.New(genesis), time.Now()
	table.takeVotes(l, 0, now)
	table.recordCheckIn(record.PublicKey{1}, netip.MustParseAddrPort("127.0.0.1:1"), netip.AddrPort{}, now)
	resumedAt := now.Add(time.Hour)
	table.takeVotes(l, 0, resumedAt)
	countAfterPause := len(table.peers)
	table.takeVotes(l, 0, resumedAt.Add(table.absenceTimeout+time.Second))
	if countAfterPause != 1 || len(table.peers) != 0 {
		t.Errorf("peerCount=%d after the pause and %d after the timeout, expected 1 and 0", countAfterPause, len(table.peers))
	}
}

func TestAddressChangesCauseFewProbes(t *testing.T) { synctest.Test(t, checkAddressChanges) }

func checkAddressChanges(t *testing.T) {
	table := newPresenceTable(&epoch.Genesis{Parameters: epoch.LocalParameters()}, nil)
	for port := range uint16(600) {
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), 1+port)
		table.recordCheckIn(record.PublicKey{1}, address, netip.AddrPort{}, time.Now())
		time.Sleep(100 * time.Millisecond)
	}
	if probeCount := len(table.probeQueue); probeCount != 1+addressChangeBurst {
		t.Errorf("probeCount=%d in one minute, expected %d", probeCount, 1+addressChangeBurst)
	}
}
