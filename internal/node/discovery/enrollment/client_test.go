package enrollment

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/fixture"
)

const testExpiresAt = 1_000_000

func getTestAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port))
}

// mockDirectory is an in-memory network of four authorities. Authority 0 answers first.
type mockDirectory struct {
	transport.Network
	genesis   *epoch.Genesis
	callCount atomic.Int64
	// rewrite alters a response that grants everything. It returns false to drop the response.
	rewrite func(authorityIndex int, response *message.CheckInResponse) bool
}

func (d *mockDirectory) Call(_ context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	d.callCount.Add(1)
	index := int(to.Port()) - 1
	time.Sleep(time.Duration(1+index) * time.Millisecond)
	request, err := rpc.CheckIn.DecodeRequest(frame)
	if err != nil {
		return nil, err
	}
	response := &message.CheckInResponse{Outcome: message.OutcomeGranted, ObservedAddress: getTestAddress(9), ExpiresAt: testExpiresAt}
	if request.Ticket != nil {
		response.Ticket = d.signTicket(index, testExpiresAt)
	}
	if !d.rewrite(index, response) {
		return nil, transport.ErrTimeout
	}
	response.Signature = ed25519.Sign(fixture.DeriveKey("authority", index), response.ComputeDigest(d.genesis.NetworkID(), request))
	return rpc.CheckIn.EncodeResponse(response), nil
}

func (d *mockDirectory) signTicket(authorityIndex int, expiresAt int64) *epoch.Ticket {
	ticket := &epoch.Ticket{ExpiresAt: expiresAt}
	digest := ticket.ComputeDigest(d.genesis.NetworkID(), record.GetPublicKey(getPeerKey()), record.TopicID{})
	ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(authorityIndex, fixture.DeriveKey("authority", authorityIndex), digest)}
	return ticket
}

func (d *mockDirectory) isExpectedTicket(ticket *epoch.Ticket) bool {
	for _, signature := range ticket.Signatures {
		if signature != d.signTicket(int(signature.Authority), testExpiresAt).Signatures[0] {
			return false
		}
	}
	return ticket.ExpiresAt == testExpiresAt && len(ticket.Signatures) == 2 && ticket.Signatures[0].Authority < ticket.Signatures[1].Authority
}

func getPeerKey() ed25519.PrivateKey { return fixture.DeriveKey("peer", 0) }

func newMockDirectory(t testing.TB) *mockDirectory {
	genesis := &epoch.Genesis{Version: epoch.GenesisVersion, Parameters: epoch.DefaultParameters()}
	genesis.Parameters.PuzzleBits = 12
	for index := range 4 {
		key := record.GetPublicKey(fixture.DeriveKey("authority", index))
		genesis.Authorities = append(genesis.Authorities, epoch.Authority{Key: key, Address: getTestAddress(1 + index)})
	}
	if err := genesis.Finalize(); err != nil {
		t.Fatal(err)
	}
	return &mockDirectory{genesis: genesis}
}

// runClient calls test with a running client, in virtual time.
func (d *mockDirectory) runClient(t *testing.T, test func(context.Context, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		network := d.genesis.NetworkID()
		client, err := New(Config{Genesis: d.genesis, Client: rpc.NewClient(d, network), Mux: rpc.NewMux(network), IdentityKey: getPeerKey()})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		go func() {
			defer cancel()
			test(ctx, client)
		}()
		client.Run(ctx)
	})
}

func TestOneLyingAuthorityChangesNothing(t *testing.T) {
	d := newMockDirectory(t)
	for name, corrupt := range map[string]func(*message.CheckInResponse){
		"refusal":       func(r *message.CheckInResponse) { r.Outcome = message.OutcomeTopicLimit },
		"endless retry": func(r *message.CheckInResponse) { r.Outcome = message.OutcomeRetry },
		"false status": func(r *message.CheckInResponse) {
			r.ObservedAddress, r.ExpiresAt, r.Reachable = getTestAddress(6), 1<<60, true
		},
		"no ticket":         func(r *message.CheckInResponse) { r.Ticket = nil },
		"other expiry":      func(r *message.CheckInResponse) { r.Ticket = d.signTicket(0, 1) },
		"other's signature": func(r *message.CheckInResponse) { r.Ticket = d.signTicket(1, testExpiresAt) },
		"false replacement": func(r *message.CheckInResponse) {
			r.Replacements = []epoch.Replacement{{Index: 1}, {Index: 2}, {Index: 3}}
		},
	} {
		d.rewrite = func(index int, response *message.CheckInResponse) bool {
			if index == 0 {
				corrupt(response)
			}
			return true
		}
		d.runClient(t, func(ctx context.Context, client *Client) {
			ticket, err := client.RequestTicket(ctx, record.TopicID{}, 1)
			if err != nil || !d.isExpectedTicket(ticket) {
				t.Errorf("%s: ticket=%+v, error=%v, expected two valid signatures", name, ticket, err)
			}
			if expected := (Status{Admitted: true, ObservedAddress: getTestAddress(9), ExpiresAt: testExpiresAt}); client.Status() != expected {
				t.Errorf("%s: status=%+v, expected %+v", name, client.Status(), expected)
			}
		})
	}
}

func TestMissingQuorumIsReportedWithCounts(t *testing.T) {
	d := newMockDirectory(t)
	d.rewrite = func(index int, _ *message.CheckInResponse) bool { return index == 0 }
	d.runClient(t, func(ctx context.Context, client *Client) {
		err := client.WaitAdmitted(ctx)
		if !errors.Is(err, ErrNoQuorum) || !errors.Is(err, transport.ErrTimeout) || !strings.Contains(err.Error(), "grantCount=1") {
			t.Errorf("error=%v, expected ErrNoQuorum with its count and cause", err)
		}
	})
}

func TestClientJoinsLateAuthoritiesAndThenChecksInOncePerInterval(t *testing.T) {
	for checkInInterval, retryDelay := range map[time.Duration]time.Duration{15 * time.Second: maxRetryDelay, time.Minute: 20 * time.Second} {
		t.Run(checkInInterval.String(), func(t *testing.T) { checkLateJoin(t, checkInInterval, retryDelay) })
	}
}

// checkLateJoin expects the client to call a silent authority at intervals of retryDelay/2 to retryDelay.
func checkLateJoin(t *testing.T, checkInInterval, retryDelay time.Duration) {
	d := newMockDirectory(t)
	d.genesis.Parameters.CheckInInterval = checkInInterval.Milliseconds()
	var isRunning atomic.Bool
	d.rewrite = func(index int, response *message.CheckInResponse) bool {
		response.ObservedAddress = getTestAddress(100 + index) // a symmetric NAT
		return isRunning.Load()
	}
	d.runClient(t, func(_ context.Context, client *Client) {
		time.Sleep(10 * time.Minute)
		d.callCount.Store(0)
		time.Sleep(20 * retryDelay)
		if count := d.callCount.Load() / 4; count < 20 || count > 40 {
			t.Errorf("callCount=%d per silent authority in 20 times retryDelay=%v, expected 20 to 40", count, retryDelay)
		}
		isRunning.Store(true)
		time.Sleep(retryDelay + time.Second)
		if status := client.Status(); !status.Admitted || status.ObservedAddress != getTestAddress(0) {
			t.Errorf("status=%+v, expected admission with port 0", status)
		}
		d.callCount.Store(0)
		time.Sleep(8 * d.genesis.Parameters.GetCheckInInterval())
		if count := d.callCount.Load() / 4; count < 8 || count > 11 {
			t.Errorf("callCount=%d per authority in 8 intervals, expected 8 to 11", count)
		}
	})
}

func TestSuccessorInheritsNothingFromLyingPredecessor(t *testing.T) {
	d := newMockDirectory(t)
	client, err := New(Config{Genesis: d.genesis, IdentityKey: getPeerKey()})
	if err != nil {
		t.Fatal(err)
	}
	client.recordResponse(client.sessions[0], &message.CheckInResponse{Announcements: []message.Announcement{{Generation: 1 << 60}}}, nil)

	replacement := epoch.Replacement{Successor: epoch.Authority{Key: record.PublicKey{1}, Address: getTestAddress(5)}}
	digest := replacement.ComputeDigest(d.genesis.NetworkID(), 0)
	for index := 1; index < 4; index++ {
		replacement.Signatures = append(replacement.Signatures, epoch.SignAsAuthority(index, fixture.DeriveKey("authority", index), digest))
	}
	err = client.ApplyHeader(&epoch.Header{Replacements: []epoch.Replacement{replacement}})
	if known := client.sessions[0].knownGeneration; err != nil || known != 0 {
		t.Errorf("knownGeneration=%d, error=%v, expected 0", known, err)
	}
}

func TestPuzzleSolutionIsBoundToKey(t *testing.T) {
	genesis := newMockDirectory(t).genesis
	nonce, err := NewPuzzle(genesis.NetworkID(), record.PublicKey{1}, genesis.Parameters.PuzzleBits).FindSolution(t.Context())
	if err != nil || !NewPuzzle(genesis.NetworkID(), record.PublicKey{1}, genesis.Parameters.PuzzleBits).IsSolution(nonce) || NewPuzzle(genesis.NetworkID(), record.PublicKey{2}, genesis.Parameters.PuzzleBits).IsSolution(nonce) {
		t.Errorf("nonce=%d, error=%v, expected a solution for one key only", nonce, err)
	}
}

func BenchmarkDefaultPuzzle(b *testing.B) {
	genesis := &epoch.Genesis{Parameters: epoch.DefaultParameters()}
	for index := 0; b.Loop(); index++ {
		if _, err := NewPuzzle(genesis.NetworkID(), record.GetPublicKey(fixture.DeriveKey("peer", index)), genesis.Parameters.PuzzleBits).FindSolution(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
}

// FuzzParseInvitation checks that no edit of an invitation's text changes what its issuer granted.
func FuzzParseInvitation(f *testing.F) {
	genesis, issuerKey, key := newMockDirectory(f).genesis, fixture.DeriveKey("authority", 0), record.PublicKey{1}
	original := NewInvitation(3, testExpiresAt)
	original.AddSignature(genesis.NetworkID(), issuerKey)
	f.Add(original.EncodeText())
	f.Add("invitation1-")
	f.Fuzz(func(t *testing.T, text string) {
		invitation, err := ParseInvitation(text)
		if err == nil {
			err = VerifyInvitation(genesis, invitation.BuildProof(key), key)
		}
		if err != nil {
			if !errors.Is(err, ErrInvalidInvitation) {
				t.Errorf("error=%v, expected ErrInvalidInvitation", err)
			}
			return
		}
		grant := invitation.Grant
		if slices.Contains(grant.ListIssuers(), record.GetPublicKey(issuerKey)) && (grant.MaxKeyCount != 3 || grant.ExpiresAt != testExpiresAt) {
			t.Errorf("altered grant=%+v was accepted", grant)
		}
	})
}
