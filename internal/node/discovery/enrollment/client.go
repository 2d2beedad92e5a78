// Package enrollment is a peer's side of the directory: it joins, checks in, answers reachability
// probes, receives announcements and obtains tickets.
//
// The client talks to every authority independently and believes only what f+1 of them report, so
// a lying or silent authority changes nothing. It never reads the peer's clock.
package enrollment

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// Config configures a Client. Genesis, Client, Mux and IdentityKey are required.
type Config struct {
	Genesis     *epoch.Genesis
	Client      *rpc.Client
	Mux         *rpc.Mux
	IdentityKey ed25519.PrivateKey
	// SeatKey volunteers the peer for seats and replica slots. If it is nil, the peer only advertises.
	SeatKey *certificate.PrivateKey
	// PublicPort is the forwarded UDP port, or 0 for the source port that the authorities observe.
	// The IP address is always the observed one, so a peer cannot direct traffic at a third party.
	PublicPort uint16
	// Invitation is the text form of an Invitation, or empty.
	Invitation string
	// Versions, if not nil, replaces epoch.GetSupportedVersions in check-ins, so that the peer counts as an older release.
	Versions *epoch.VersionRange
	// StartClockReading, if not nil, is clock.Clock.StartReading.
	StartClockReading func() func(authority record.PublicKey, timestamp int64)
	// OnAnnouncement receives unverified announcements, concurrently and with duplicates. It must not block.
	// It requires Headers, which supplies the headers that announcements omit.
	OnAnnouncement func(*message.Announcement)
	Headers        HeaderCache
	// OnAuthorities receives each later set of authorities. It must not call the client.
	OnAuthorities func(epoch.AuthoritySet)
	// StoreTokens, if not nil, receives the encoded host tokens, which the next run gets as StoredTokens. Its calls do not overlap.
	StoreTokens  func([]byte)
	StoredTokens []byte
	Logger       *slog.Logger
}

// Client keeps one key admitted. It is safe for concurrent use.
type Client struct {
	config     Config
	header     atomic.Pointer[epoch.Header] // the latest, or nil
	tokenStore tokenStore

	mutex        sync.Mutex
	template     message.CheckInRequest // the fields common to all requests
	authorities  epoch.AuthoritySet
	replacements []epoch.Replacement
	sessions     []*session // by authority index
	// configuration ends when sessions changes.
	configuration    context.Context
	endConfiguration context.CancelFunc
	// sample is that of the latest header that had one, or nil.
	sample  *epoch.RosterSample
	status  Status
	changed chan struct{}
}

// New registers the probe and announcement handlers on config.Mux. It starts no goroutine; see Run.
// Its only error is ErrInvalidInvitation.
func New(config Config) (*Client, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Client{config: config, endConfiguration: func() {}, changed: make(chan struct{})}
	c.template.Key = record.GetPublicKey(config.IdentityKey)
	c.template.RunID = rand.Uint32()
	c.template.Versions = *cmp.Or(config.Versions, new(epoch.GetSupportedVersions()))
	if err := c.attachInvitation(); err != nil {
		return nil, err
	}
	c.setAuthorities(config.Genesis.ListAuthorities(nil), config.Genesis.Replacements)
	c.status = c.computeStatus()
	if key := config.SeatKey; key != nil {
		c.template.Seat = &message.SeatOffer{Key: key.PublicKey(), PossessionProof: key.ProvePossession(), Port: config.PublicPort}
		rpc.Probe.Handle(config.Mux, c.handleProbe)
		rpc.NotifyProbe.Handle(config.Mux, c.handleProbeNotice)
		rpc.Announce.Handle(config.Mux, c.handleAnnounce)
	}
	return c, nil
}

func (c *Client) attachInvitation() error {
	if c.config.Invitation == "" {
		return nil
	}
	invitation, err := ParseInvitation(c.config.Invitation)
	if err != nil {
		return err
	}
	c.template.Invitation = invitation.BuildProof(c.template.Key)
	return VerifyInvitation(c.config.Genesis, c.template.Invitation, c.template.Key)
}

// TriggerCheckIn makes Run check in now, for example after a suspension or an address change.
func (c *Client) TriggerCheckIn() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		signalChannel(s.wakeup)
	}
}

// signalChannel fills the buffer of channel, unless it is full.
func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *Client) handleProbe(_ context.Context, _ netip.AddrPort, request *message.ProbeRequest) (*message.ProbeResponse, error) {
	return &message.ProbeResponse{Signature: ed25519.Sign(c.config.IdentityKey, request.ComputeDigest(c.config.Genesis.NetworkID()))}, nil
}
