package authority

import (
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

// A check-in over the other IP version has no seat offer, but ledger.Ledger.KeepReachableSeat gives its claim the admitted seat key.
// At a provider's interval, the host would be absent before its next check-in.
func TestHostThatKeepsItsSeatKeepsItsRole(t *testing.T) {
	l, claim := ledger.New(&epoch.Genesis{Parameters: epoch.DefaultParameters()}), &ledger.Claim{SeatKey: new(certificate.PublicKey)}
	var response message.SampledCheckInResponse
	if new(Authority).applySample(l, &message.SampledCheckInRequest{}, claim, &response, time.Now()); response.Role != message.RoleRosterHost {
		t.Errorf("Role=%d, expected %d", response.Role, message.RoleRosterHost)
	}
}

// newSampledLedger returns a ledger at blockTime, whose sample was frozen 5 s earlier and selects all but one in 2^32 slots. next may be nil.
func newSampledLedger(t *testing.T, genesis *epoch.Genesis, blockTime time.Time, next *epoch.RosterSample) *ledger.Ledger {
	encoded := ledger.New(genesis).Encode()
	var fields map[string]codec.RawItem
	if err := codec.Decode(encoded[1:], &fields); err != nil {
		t.Fatal(err)
	}
	sample := epoch.RosterSample{Threshold: epoch.FullThreshold - 1, FrozenAt: blockTime.Add(-5 * time.Second).UnixMilli()}
	fields["Time"], fields["Sample"] = codec.Encode(blockTime.UnixMilli()), codec.Encode(map[string]*epoch.RosterSample{"Active": &sample, "Next": next})
	l, err := ledger.Decode(genesis, append(encoded[:1], codec.Encode(fields)...))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// An authority votes with a clock error of up to maxLedgerAge, and f liars need only one honest vote.
func TestClockErrorNeitherAdmitsNorExcludesAHost(t *testing.T) {
	a, seededAt := new(Authority), time.UnixMilli(1_800_000_000_000)
	sendOffer := func(blockTime time.Time, clockError time.Duration, token message.HostToken) (response message.SampledCheckInResponse) {
		request := &message.SampledCheckInRequest{CheckIn: message.CheckInRequest{Seat: &message.SeatOffer{}}, Token: token, IsReachable: true}
		claim := &ledger.Claim{Address: netip.AddrFrom4([4]byte{9, 9, 9, 9}), SeatKey: &request.CheckIn.Seat.Key, Versions: epoch.GetSupportedVersions()}
		a.applySample(newSampledLedger(t, &epoch.Genesis{Parameters: epoch.DefaultParameters()}, blockTime, nil), request, claim, &response, blockTime.Add(clockError))
		return response
	}
	if role := sendOffer(seededAt, -maxLedgerAge/2, message.HostToken{}).Role; role != message.RoleIdle {
		t.Errorf("a host that appeared after the seed has Role=%d at a slow clock", role)
	}
	token := sendOffer(seededAt, 24*time.Hour, message.HostToken{}).Token
	token = sendOffer(seededAt.Add(time.Minute), 0, token).Token
	if role := sendOffer(seededAt.Add(2*time.Minute), 0, token).Role; role != message.RoleRosterHost {
		t.Errorf("a host that was first seen at a fast clock has Role=%d after the clock's correction", role)
	}
}

// fixedEngine holds a current ledger that never changes.
type fixedEngine struct {
	Engine
	ledger *ledger.Ledger
}

func (e fixedEngine) ViewLedger(view func(*ledger.Ledger))                     { view(e.ledger) }
func (e fixedEngine) Now() time.Time                                           { return time.UnixMilli(e.ledger.Time()) }
func (fixedEngine) IsSuperseded(*ledger.Ledger) bool                           { return false }
func (fixedEngine) ListAppliedReplacements(*ledger.Ledger) []epoch.Replacement { return nil }

// A host that waits for the next sample is granted check-ins for any number of keys, which no cap counts.
func TestKeysOutsideTheLedgerTakeNoMemory(t *testing.T) {
	var secret Secret
	from, now := netip.MustParseAddrPort("9.9.9.9:7000"), time.Now()
	description := secret.DescribeAuthority(Addresses{})
	description.Address = netip.MustParseAddrPort("8.8.8.8:7000")
	genesis := &epoch.Genesis{Authorities: []epoch.Authority{description}, Parameters: epoch.DefaultParameters()}
	genesis.Parameters.PuzzleBits = 0
	a := &Authority{
		config: Config{Genesis: genesis}, signer: secret.deriveSigner(), key: description.Key, description: description,
		engine: fixedEngine{ledger: newSampledLedger(t, genesis, now, &epoch.RosterSample{Threshold: epoch.FullThreshold})},
		claims: newClaimQueue(&genesis.Parameters), activity: newActivityTable(time.Hour), history: &historyGuard{}, publisher: &publisher{}, providerRuns: newRunTable(time.Hour),
	}
	key := fixture.DeriveKey("peer", 0)
	request := &message.SampledCheckInRequest{IsReachable: true, CheckIn: message.CheckInRequest{
		Key: record.GetPublicKey(key), Seat: &message.SeatOffer{}, Versions: epoch.GetSupportedVersions(), Cookie: a.cookieKey.issueCookie(from, now),
	}}
	copy(request.CheckIn.Signature[:], record.SignMessage(key, request.CheckIn.ComputeDigest(genesis.NetworkID(), a.key)))
	response, err := a.handleSampledCheckIn(t.Context(), from, request)
	if err != nil || response.Role != message.RoleRosterHost || response.CheckIn.Outcome != message.OutcomeGranted {
		t.Fatalf("response=%+v, err=%v, expected a deferred offer", response, err)
	}
	if runCount := len(a.providerRuns.recent); runCount != 0 {
		t.Errorf("runCount=%d, expected 0", runCount)
	}
}
