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

// newSampledLedger returns a ledger at blockTime, whose sample was frozen 5 s earlier and selects all but one in 2^32 slots.
func newSampledLedger(t *testing.T, blockTime time.Time) *ledger.Ledger {
	genesis := &epoch.Genesis{Parameters: epoch.DefaultParameters()}
	encoded := ledger.New(genesis).Encode()
	var fields map[string]codec.RawItem
	if err := codec.Decode(encoded[1:], &fields); err != nil {
		t.Fatal(err)
	}
	sample := epoch.RosterSample{Threshold: epoch.FullThreshold - 1, FrozenAt: blockTime.Add(-5 * time.Second).UnixMilli()}
	fields["Time"], fields["Sample"] = codec.Encode(blockTime.UnixMilli()), codec.Encode(map[string]epoch.RosterSample{"Active": sample})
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
		a.applySample(newSampledLedger(t, blockTime), request, claim, &response, blockTime.Add(clockError))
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
